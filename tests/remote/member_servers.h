// The member files of a partitioned pool, and their memory servers in this process.
#pragma once

#include "format/layout.h"
#include "server/memory_server.h"
#include "support/paths.h"
#include "support/reserved_port.h"
#include "support/test_host.h"

namespace poolfs::test {

class MemberServers {
 public:
  static constexpr uint32_t kMemberCount = 3;
  static constexpr uint64_t kDefaultPoolSize = uint64_t{6} << 20;

  explicit MemberServers(uint64_t pool_size = kDefaultPoolSize,
                         bool places_inodes_at_random = false);
  // The name `root_name` of the root directory is in the partition `member_index`.
  MemberServers(std::string_view root_name, uint32_t member_index);
  ~MemberServers();

  // Returns a name that starts with `prefix`, and that the distributed `directory` has in the
  // partition `member_index`.
  std::string find_name(InodeNumber directory, std::string_view prefix,
                        uint32_t member_index) const;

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
  void create_files(uint64_t pool_size, bool places_inodes_at_random);
  uint32_t find_member(InodeNumber directory, std::string_view name) const;

  std::optional<Layout> layout_;
  TemporaryDirectory directory_;
  std::array<ReservedPort, kMemberCount> ports_;
  std::array<std::unique_ptr<MemoryServer>, kMemberCount> servers_;
};

}  // namespace poolfs::test
