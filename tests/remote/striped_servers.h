// The member files of a striped or partitioned pool, and their memory servers in this process.
#pragma once

#include "server/memory_server.h"
#include "support/paths.h"
#include "support/reserved_port.h"
#include "support/test_host.h"

namespace poolfs::test {

class StripedServers {
 public:
  static constexpr uint32_t kMemberCount = 3;
  static constexpr uint32_t kStripeSize = kBlockSize;

  explicit StripedServers(uint64_t pool_size = uint64_t{6} << 20, bool is_partitioned = false);
  ~StripedServers();

  std::filesystem::path get_path(uint32_t member_index) const;
  const MemoryServer& get_server(uint32_t member_index) const { return *servers_.at(member_index); }
  std::string get_address(uint32_t member_index) const {
    return ports_.at(member_index).get_address();
  }
  std::string get_url() const { return make_url(0, get_address(0)); }
  // The URL that reaches the member with `member_index` at `address`, which may be a proxy's URL.
  std::string make_url(uint32_t member_index, std::string_view address) const;

  void stop_server(uint32_t member_index) { servers_.at(member_index).reset(); }
  // Keeps the address of the previous server.
  void start_server(uint32_t member_index);
  // Both stop the server meanwhile, so that a copy is valid in itself.
  std::string copy_member(uint32_t member_index);
  void restore_member(uint32_t member_index, std::string_view content);

 private:
  TemporaryDirectory directory_;
  std::array<ReservedPort, kMemberCount> ports_;
  std::array<std::unique_ptr<MemoryServer>, kMemberCount> servers_;
};

}  // namespace poolfs::test
