// An outage ends in the middle of a call whose path has a directory that another host has replaced.
#include <fcntl.h>

#include <csignal>

#include "fuse/fixtures.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

class OutageEndTest : public ObservedMountTest {
 protected:
  void SetUp() override {
    ObservedMountTest::SetUp();
    if (IsSkipped()) return;
    start_hosts();
    // Its descriptors keep the kernel's entries.
    holder_.emplace([&] {
      std::vector<FileDescriptor> files;
      for (const char* name : {"staging", "output"}) {
        create_directories(remote_ / name / "tree");
        write_file(remote_ / name / "result", name);
        for (const char* child_name : {"tree", "result"})
          files.push_back(open_file(local_ / name / child_name, O_PATH));
      }
      return raise(SIGSTOP);
    });
    ASSERT_TRUE(wait_until([&] { return holder_->read_state() == 'T'; }));
  }

  // The replacement itself follows in the outage, since the daemon would otherwise notice it.
  void prepare_replacement(const std::string& name) {
    create_directories(remote_ / "next/tree");
    write_file(remote_ / "next/result", "new " + name);
    replaced_name_ = name;
  }

  // Maps the file of the paused server.
  void replace_directory() const {
    const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(remote_.parent_path() / "pool"))));
    REQUIRE(host->rename({}, kRootInode, replaced_name_, kRootInode, "archive"));
    REQUIRE(host->rename({}, kRootInode, "next", kRootInode, replaced_name_));
  }

  // The outage ends before the reply to the first LOOKUP of `name`. Returns the result of `body`.
  int run_across_outage_end(const std::string& name, const std::function<int()>& body) {
    const auto end_outage = [this] {
      if (has_outage_ended_.exchange(true)) return;
      observed_cluster_->resume_server();
      EXPECT_TRUE(wait_until([&] { return observed_->can_reach_pool(); }));
    };
    observed_->set_hook(FUSE_LOOKUP, name, end_outage, ObservedMount::HookTime::kBeforeReply);
    observed_cluster_->pause_server();
    EXPECT_FALSE(observed_->can_reach_pool());
    if (!replaced_name_.empty()) replace_directory();
    const int result = run_in_process(body);
    EXPECT_TRUE(has_outage_ended_);
    end_outage();
    // The other host reconnects on its own schedule.
    EXPECT_TRUE(wait_until([&] { return try_stat(remote_ / "absent") == ENOENT; }));
    return result;
  }

  // Expects that `call` fails once, and then succeeds.
  void repeat_across_outage_end(const std::string& name, const std::function<int()>& call) {
    EXPECT_EQ(run_across_outage_end(
                  name, [&] { return call() == 0 ? EALREADY : get_call_errno(call()); }),
              0);
  }

  int rename_to_output(const std::string& name) const {
    return rename((local_ / "staging" / name).c_str(), (local_ / "output" / name).c_str());
  }

  std::string replaced_name_;
  std::optional<ForkedProcess> holder_;
  std::atomic<bool> has_outage_ended_ = false;
};

TEST_P(OutageEndTest, RenameUsesTheCurrentTargetDirectory) {
  prepare_replacement("output");
  repeat_across_outage_end("output", [&] { return rename_to_output("result"); });
  EXPECT_EQ(read_file(remote_ / "archive/result"), "output");
  EXPECT_EQ(read_file(remote_ / "output/result"), "staging");
}

TEST_P(OutageEndTest, RenameUsesTheCurrentSourceDirectory) {
  prepare_replacement("staging");
  repeat_across_outage_end("staging", [&] { return rename_to_output("result"); });
  EXPECT_EQ(read_file(remote_ / "output/result"), "new staging");
}

TEST_P(OutageEndTest, RenameOntoAKnownDirectoryUsesTheCurrentParent) {
  write_file(remote_ / "staging/tree/file", "content");
  prepare_replacement("output");
  repeat_across_outage_end("output", [&] { return rename_to_output("tree"); });
  EXPECT_TRUE(is_empty(remote_ / "archive/tree"));
  EXPECT_EQ(read_file(remote_ / "output/tree/file"), "content");
}

TEST_P(OutageEndTest, UnlinkOfACachedEntryUsesTheCurrentDirectory) {
  prepare_replacement("output");
  repeat_across_outage_end("result", [&] { return unlink((local_ / "output/result").c_str()); });
  EXPECT_EQ(read_file(remote_ / "archive/result"), "output");
  EXPECT_FALSE(exists(remote_ / "output/result"));
}

TEST_P(OutageEndTest, RenameBetweenUnchangedDirectoriesSucceeds) {
  const int result = run_across_outage_end("staging", [&] { return rename_to_output("result"); });
  EXPECT_EQ(result, 0);
  EXPECT_EQ(read_file(remote_ / "output/result"), "staging");
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(OutageEndTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
