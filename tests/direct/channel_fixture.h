#pragma once

#include "test_client.h"

namespace poolfs::test {

struct ChannelConfiguration {
  const char* name;
  const char* pool_transport;
  const char* fuse_transport;
};
inline constexpr ChannelConfiguration kMapped{"mmap_dev", "mmap", "dev"};
inline constexpr ChannelConfiguration kRemote{"tcp_auto", "tcp", "auto"};

inline void PrintTo(const ChannelConfiguration& configuration, std::ostream* stream) {
  *stream << configuration.name;
}

// Two mounts of one pool. Emulated calls go to the first.
class ChannelTest : public testing::TestWithParam<ChannelConfiguration> {
 protected:
  void start_cluster(std::vector<std::string> arguments = {}) {
    cluster_.emplace(MountTransports{GetParam().pool_transport, GetParam().fuse_transport},
                     TestClusterOptions{.extra_arguments = std::move(arguments)});
    mount_ = cluster_->get_mount(0);
    other_mount_ = cluster_->get_mount(1);
  }

  std::optional<TestCluster> cluster_;
  Path mount_;
  Path other_mount_;
};

}  // namespace poolfs::test

#define INSTANTIATE_CHANNEL_TEST(suite)                                \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(kMapped, kRemote), \
                           testing::PrintToStringParamName())
