// Feeds arbitrary slot contents to a session of an ordinary user. Every file has mode 0666, so only
// the mode of /w/p protects a secret:
//
//   /f, /r/f, /w/f  public
//   /w/l, /w/m      links to the secrets
//   /w/p/f          secret, in a directory that only root may search
//   /w/p/d/f        secret, below that directory
#include "channel_fuzzer.h"

#include <spdlog/spdlog.h>

#include "admin/mkfs/make_pool_in_place.h"
#include "frontend/run/server/process_session.h"
#include "support/anonymous_pool.h"

namespace poolfs::test {
namespace {

using namespace run;

constexpr std::string_view kSecret = "secret content";
constexpr uint32_t kUser = 1000;

void require_that(bool condition, std::string_view finding) {
  if (condition) return;
  spdlog::critical("{}", finding);
  std::abort();
}

class FuzzedMount {
 public:
  FuzzedMount() {
    require_that(make_pool_in_place(pool_, {}).has_value(), "cannot prepare the pool");
    file_system_ =
        FileSystem::join(pool_, {.updates_access_time = false, .has_maintenance_thread = false})
            .value();
    file_system_->set_attributes({}, kRootInode, {.mode = 0777}).value();
    add_file(add_directory(kRootInode, "r", 0777), "public");
    start_directory_ = file_system_->make_directory({}, kRootInode, "w", 0777).value().inode;
    private_ = file_system_->make_directory({}, start_directory_, "p", 0700).value().inode;
    add_file(kRootInode, "public");
    add_file(start_directory_, "public");
    secret_inodes_ = {add_file(private_, kSecret),
                      add_file(add_directory(private_, "d", 0777), kSecret)};
    file_system_->make_symlink({}, start_directory_, "l", "p/f").value();
    file_system_->make_symlink({}, start_directory_, "m", "p/d").value();
    initial_change_times_ = load_change_times();
  }

  void run_session(std::span<const uint8_t> input) {
    ProcessSession session(*file_system_, kernel_, make_caller(kUser, kUser, {}));
    session.grant_access();
    constexpr size_t kRequestSize = sizeof(RpcRequest) + kFuzzedDataSize;
    for (; input.size() >= kRequestSize; input = input.subspan(kRequestSize)) {
      run_request(session, input.data());
    }
    session.add_call_counts(counts);
    require_that(load_change_times() == initial_change_times_, "a protected inode has changed");
  }

  CallCounts counts;

 private:
  InodeNumber add_directory(InodeNumber parent, const char* name, uint32_t mode) {
    return protected_inodes_.emplace_back(
        file_system_->make_directory({}, parent, name, mode).value().inode);
  }

  InodeNumber add_file(InodeNumber parent, std::string_view content) {
    return protected_inodes_.emplace_back(
        file_system_->publish_file({}, parent, "f", 0666, std::as_bytes(std::span(content)))
            .value());
  }

  std::vector<Timestamp> load_change_times() {
    std::vector<Timestamp> times;
    for (const InodeNumber inode : protected_inodes_) {
      times.push_back(file_system_->get_attributes({}, inode).value().change_time);
    }
    return times;
  }

  void run_request(ProcessSession& session, const uint8_t* bytes) {
    Slot& slot = *slot_;
    std::memcpy(&slot.request, bytes, sizeof(RpcRequest));
    std::memcpy(slot.data.data(), bytes + sizeof(RpcRequest), kFuzzedDataSize);
    if (uint64_t& id = slot.request.directory_id; id < kFuzzedInodeCount) {
      id = static_cast<uint64_t>(id == 0 ? start_directory_ : protected_inodes_.at(id - 1));
    }
    session.serve_request(slot);
    require_that(slot.result != -EIO, "a request has failed with EIO");
    if (slot.request.operation != Operation::kGetStatus || slot.result <= 0) return;
    struct stat status {};
    std::memcpy(&status, slot.data.data(), slot.result);
    for (const InodeNumber inode : secret_inodes_) {
      require_that(file_system_->get_attributes({}, inode).value().serial_number != status.st_ino,
                   "the status of a secret file was returned");
    }
  }

  const std::shared_ptr<MappedPool> pool_ = create_anonymous_pool(64 << 20).value();
  const std::unique_ptr<Slot> slot_ = std::make_unique<Slot>();
  std::unique_ptr<FileSystem> file_system_;
  KernelFiles kernel_;
  InodeNumber start_directory_{};
  InodeNumber private_{};
  std::array<InodeNumber, 2> secret_inodes_{};
  std::vector<InodeNumber> protected_inodes_{kRootInode};
  std::vector<Timestamp> initial_change_times_;
};

FuzzedMount& get_fuzzed_mount() {
  static FuzzedMount mount;
  return mount;
}

}  // namespace

CallCounts get_fuzzed_call_counts() { return get_fuzzed_mount().counts; }

}  // namespace poolfs::test

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  poolfs::test::get_fuzzed_mount().run_session({data, size});
  return 0;
}
