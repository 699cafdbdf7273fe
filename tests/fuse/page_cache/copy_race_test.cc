#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

using CopyRaceTest = ObservedMountTest;

TEST_P(CopyRaceTest, FirstStoreBeforeTheReplyToACopyIsKept) {
  start_hosts();
  if (!check_shared_mapping_support(remote_)) return;
  write_file(remote_ / "source", "c");
  write_file(remote_ / "file", "....");
  const auto wait_for_file = [&](const char* name) {
    return wait_until([&] { return exists(remote_ / name); });
  };
  const auto delay_reply = [&] {
    write_file(remote_ / "copied", "");
    EXPECT_TRUE(wait_for_file("stored"));
  };
  observed_->set_hook(FUSE_COPY_FILE_RANGE, "", delay_reply, ObservedMount::HookTime::kBeforeReply);
  const auto copy_and_store = [&] {
    const FileDescriptor source = open_file(local_ / "source", O_RDONLY);
    const FileDescriptor file = open_file(local_ / "file", O_RDWR);
    const SharedMapping mapping(file, 4);
    const std::jthread storer([&] {
      if (wait_for_file("copied")) mapping.store_byte(0, 'x');
      write_file(remote_ / "stored", "");
    });
    off_t offset = 2;
    check_call(copy_file_range(source.get(), nullptr, file.get(), &offset, 1, 0), "copy");
    return static_cast<int>(mapping.load_byte(0));
  };
  EXPECT_EQ(run_in_process(copy_and_store), 'x');
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(CopyRaceTest, get_pool_transports());

}  // namespace
}  // namespace poolfs::test
