// Files that are open, mapped or running while another host removes them.
#include <sys/mman.h>

#include <thread>

#include "fuse/fixtures.h"
#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kFileSize = (size_t{3} << 20) + 123;

class OpenFileTest : public TwoMountTest {
 protected:
  // Frees what can be freed, and writes as many new bytes as the pool has.
  void turn_pool_over() {
    const std::string content = generate_content(99, size_t{8} << 20);
    for (uintmax_t size = 0; size < space(second_).capacity; size += content.size()) {
      publish_file(second_ / "filler", content);
      reclaim_orphans(second_);
    }
  }

  // Opens or maps three files on the first host, and has the second remove them.
  void expect_survival(const std::function<void()>& while_removed) {
    for (const int seed : {0, 1, 2}) {
      write_file(second_ / std::to_string(seed), generate_content(seed, kFileSize));
    }
    const FileDescriptor opened = open_file(first_ / "0", O_RDONLY);
    const Mapping shared(open_file(first_ / "1", O_RDONLY), kFileSize, PROT_READ,
                         check_shared_mapping_support(first_) ? MAP_SHARED : MAP_PRIVATE);
    const Mapping copied(open_file(first_ / "2", O_RDONLY), kFileSize, PROT_READ, MAP_PRIVATE);
    publish_file(second_ / "0", "replacement");
    publish_file(second_ / "1", "replacement");
    remove(second_ / "2");
    while_removed();

    EXPECT_EQ(read_file(first_ / "0"), "replacement");
    EXPECT_TRUE(read_range(opened, 0, kFileSize + 1) == generate_content(0, kFileSize));
    EXPECT_TRUE(shared.get_content() == generate_content(1, kFileSize));
    EXPECT_TRUE(copied.get_content() == generate_content(2, kFileSize));
    struct stat status {};
    ASSERT_EQ(fstat(opened.get(), &status), 0);
    EXPECT_EQ(status.st_nlink, 0);
  }
};

TEST_P(OpenFileTest, SurvivesRemovalAndIsFreedAfterClose) {
  const uintmax_t initial_free_size = space(second_).free;
  expect_survival([&] { turn_pool_over(); });
  remove(second_ / "filler");
  EXPECT_TRUE(wait_until([&] {
    reclaim_orphans(first_);
    reclaim_orphans(second_);
    return space(second_).free + kFileSize > initial_free_size;
  }));
}

TEST_P(OpenFileTest, SurvivesAPauseOfThirtySeconds) {
  expect_survival([&] {
    cluster_->pause_host(0);
    // The pause is the subject of the test: it outlasts every grace period, but not the lease.
    for (int round = 0; round < 3; ++round) {
      std::this_thread::sleep_for(std::chrono::seconds(10));
      turn_pool_over();
    }
    cluster_->resume_host(0);
  });
}

TEST_P(OpenFileTest, RunningProgramSurvivesReplacement) {
  std::filesystem::copy_file("/bin/bash", second_ / "program");
  const auto process = ChildProcess::spawn({first_ / "program", "-c",
                                            R"(until [[ -e $0 ]]; do sleep 0.05; done
                                               printf '%05d' $((6 * 7)))",
                                            cluster_->get_directory() / "continue"})
                           .value();
  publish_file(second_ / "program", "not a program");
  turn_pool_over();
  write_file(cluster_->get_directory() / "continue", "");
  EXPECT_EQ(process->wait_for_exit(kCommandTimeout).value().standard_output, "00042");
}

TEST_P(OpenFileTest, ProgramRewrittenInPlaceRunsItsNewCode) {
  for (const auto& [source, expected_status] : {std::pair{"/bin/true", 0}, {"/bin/false", 1}}) {
    write_file(second_ / "program", read_file(source));
    chmod((second_ / "program").c_str(), 0755);
    EXPECT_EQ(run_shell(R"("$1")", {first_ / "program"}).exit_status, expected_status);
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(OpenFileTest);

}  // namespace
}  // namespace poolfs::test
