#pragma once

#include "test_client.h"

namespace poolfs::test {

struct DirectConfiguration {
  const char* name;
  const char* pool_transport;
  const char* fuse_transport;
  PoolAccess access;
};
inline constexpr DirectConfiguration kChannel{"mmap_channel", "mmap", "dev", PoolAccess::kChannel};
inline constexpr DirectConfiguration kRemote{"tcp_channel", "tcp", "auto", PoolAccess::kChannel};
inline constexpr DirectConfiguration kReadOnly{"mmap_read_only", "mmap", "auto",
                                               PoolAccess::kReadOnly};
inline constexpr DirectConfiguration kWritable{"mmap_writable", "mmap", "auto",
                                               PoolAccess::kWritable};

inline void PrintTo(const DirectConfiguration& configuration, std::ostream* stream) {
  *stream << configuration.name;
}

// Two mounts of one pool. Direct calls go to the first.
class DirectTest : public testing::TestWithParam<DirectConfiguration> {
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

#define INSTANTIATE_DIRECT_TEST(suite, ...) \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(__VA_ARGS__), testing::PrintToStringParamName())
