// Threads and processes that race on few names, each checking an invariant.
#include <barrier>
#include <list>
#include <random>

#include "library/concurrency.h"
#include "support/commands.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::AnyOf;

constexpr int kThreadCount = 6;

// The content of an object starts with the seed that generates the rest.
std::string generate_object(uint64_t seed) {
  return fmt::format("{:20}", seed) + generate_content(seed, seed % 50'000);
}

// One random step of the main job on a few names. Throws on any wrong answer.
void run_cache_step(const TestHost& host, std::mt19937_64& random) {
  const std::string path = fmt::format("object{}", random() % 8);
  const uint64_t choice = random() % 10;
  Result<void> result;
  if (choice < 4) {
    const std::string temporary_path = fmt::format("temporary{}", random());
    REQUIRE(host.write_file(temporary_path, generate_object(random())));
    REQUIRE(host.rename(temporary_path, path));
  } else if (choice < 9) {
    result = host.open(path, O_RDONLY).map([&](File file) {
      const std::string content = REQUIRE(read_to_end(file));
      if (content != generate_object(std::stoull(content.substr(0, 20)))) {
        throw std::runtime_error(path + " has wrong content");
      }
      REQUIRE(file.set_attributes({}, {.access_time = kTimeNow, .modify_time = kTimeNow}));
    });
  } else {
    result = host.unlink(path);
  }
  if (get_errno(result) != ENOENT) REQUIRE(result);
}

class StressTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool({.size = 32 << 20, .format = {.removal_log_capacity = 4, .fingerprint_bits = 2}});
  }

  int get_round_count() const { return GetParam() == Backend::kMapped ? 4000 : 300; }

  // Two threads share each host.
  void run_on_hosts(const std::function<void(const TestHost&, int)>& body) {
    std::vector<TestHost> hosts;
    for (int index = 0; index < kThreadCount / 2; ++index) {
      hosts.push_back(pool_->join_host({.has_maintenance_thread = true}));
    }
    run_threads(kThreadCount, [&](int index) { body(hosts[index / 2], index); });
  }

  void expect_no_leak() {
    ASSERT_OK(first_.clear_directory(""));
    const CheckReport report = reclaim_and_check();
    EXPECT_EQ(report.data_blocks.live + report.data_blocks.orphaned, 0);
    EXPECT_EQ(report.used_table_slots, 1);  // The root directory.
  }
};
INSTANTIATE_FOR_BACKENDS(StressTest);

TEST_P(StressTest, ThreadsPublishFetchAndEvict) {
  run_on_hosts([&](const TestHost& host, int index) {
    std::mt19937_64 random(index);
    for (int round = 0; round < get_round_count(); ++round) run_cache_step(host, random);
  });
  expect_no_leak();
}

TEST_P(StressTest, ProcessesPublishFetchAndEvictWhileOthersAreKilled) {
  std::list<HostProcess> processes;
  for (int seed = 0; seed < 20; ++seed) {
    processes.emplace_back(*pool_, [seed](const TestHost& host, HostProcess::Progress& progress) {
      for (std::mt19937_64 random(seed);; ++progress) run_cache_step(host, random);
    });
    processes.back().wait_for_progress(get_round_count() / 10);
    if (processes.size() == 4) processes.pop_front();
  }
  processes.clear();
  // The host with the maintenance thread recovers the killed ones.
  {
    const TestHost recoverer = pool_->join_host({.has_maintenance_thread = true});
    ASSERT_TRUE(wait_until([&] { return pool_->read_status().hosts.size() == 3; }));
  }
  expect_no_leak();
}

TEST_P(StressTest, ExclusiveCreationHasOneWinner) {
  std::vector<std::atomic<int>> winner_counts(get_round_count() / 4);
  std::barrier start(kThreadCount);
  run_on_hosts([&](const TestHost& host, int index) {
    const std::string own_path = fmt::format("own{}", index);
    for (size_t round = 0; round < winner_counts.size(); ++round) {
      const std::string path = std::to_string(round);
      EXPECT_OK(host.write_file(own_path, ""));
      start.arrive_and_wait();
      const std::vector<std::function<int()>> attempts = {
          [&] { return get_errno(host.open(path, O_WRONLY | O_CREAT | O_EXCL)); },
          [&] { return get_errno(host.make_directory(path)); },
          [&] { return get_errno(host.link(own_path, path)); },
          [&] { return get_errno(host.rename(own_path, path, RenameMode::kNoReplace)); },
      };
      const int code = attempts[(index + round) % attempts.size()]();
      EXPECT_THAT(code, AnyOf(0, EEXIST));
      if (code == 0) ++winner_counts[round];
    }
  });
  for (const std::atomic<int>& count : winner_counts) ASSERT_EQ(count, 1);
}

TEST_P(StressTest, AppendsAreNeitherLostNorInterleaved) {
  constexpr size_t kRecordSize = 100;
  run_on_hosts([&](const TestHost& host, int index) {
    File file = REQUIRE(host.open("log", O_WRONLY | O_CREAT));
    for (int round = 0; round < get_round_count(); ++round) {
      REQUIRE(append_string(file, fmt::format("{}{:{}}", index, round, kRecordSize - 1)));
    }
  });
  const std::string log = REQUIRE(first_.read_file("log"));
  ASSERT_EQ(log.size(), kThreadCount * get_round_count() * kRecordSize);
  std::array<int, kThreadCount> next_rounds{};
  for (size_t offset = 0; offset < log.size(); offset += kRecordSize) {
    const int expected_round = next_rounds.at(log[offset] - '0')++;
    ASSERT_EQ(log.substr(offset + 1, kRecordSize - 1),
              fmt::format("{:{}}", expected_round, kRecordSize - 1));
  }
}

TEST_P(StressTest, ReadsNeverSeePartOfWrite) {
  constexpr size_t kSize = 100'000;
  ASSERT_OK(first_.write_file("file", std::string(kSize, 'x')));
  run_on_hosts([&](const TestHost& host, int index) {
    File file = REQUIRE(host.open("file", O_RDWR));
    for (int round = 0; round < get_round_count() / 4; ++round) {
      if (index % 3 == 0) {
        REQUIRE(write_string(file, 0, std::string(kSize, static_cast<char>(round + index))));
      } else {
        const std::string content = REQUIRE(read_string(file, 0, kSize));
        ASSERT_TRUE(content == std::string(kSize, content.at(0)));
      }
    }
  });
}

TEST_P(StressTest, DirectoryMovesFormNoCycle) {
  std::vector<InodeNumber> directories = {kRootInode};
  for (int id = 1; id <= 5; ++id) {
    directories.push_back(REQUIRE(first_.make_directory(std::to_string(id))).inode);
  }
  run_on_hosts([&](const TestHost& host, int index) {
    std::mt19937 random(index);
    for (int round = 0; round < get_round_count(); ++round) {
      const size_t id = 1 + random() % 5;
      const InodeNumber parent = REQUIRE(host->lookup({}, directories[id], "..")).inode;
      const std::string name = std::to_string(id);
      ASSERT_THAT(get_errno(host->rename({}, parent, name, directories[random() % 6], name)),
                  AnyOf(0, ENOENT, EINVAL));
    }
  });
  expect_no_leak();
}

TEST_P(StressTest, NothingIsCreatedInRemovedDirectory) {
  run_on_hosts([&](const TestHost& host, int index) {
    const std::string path = fmt::format("directory/{}", index);
    for (int round = 0; round < get_round_count(); ++round) {
      ASSERT_THAT(get_errno(host.make_directory("directory")), AnyOf(0, EEXIST));
      const int code = get_errno(host.make_node(path, S_IFREG | 0644));
      ASSERT_THAT(code, AnyOf(0, ENOENT, ESTALE));
      if (code == 0) REQUIRE(host.unlink(path));
      ASSERT_THAT(get_errno(host.remove_directory("directory")), AnyOf(0, ENOENT, ENOTEMPTY));
    }
  });
  expect_no_leak();
}

TEST_P(StressTest, NoCreationSucceedsAfterChmodReturns) {
  ASSERT_OK(first_.make_directory("directory", 0777));
  std::atomic<bool> is_finished = false;
  run_on_hosts([&](const TestHost& host, int index) {
    if (index != 0) {
      const TestHost user = host.switch_user(1000, 1000);
      for (int round = 0; !is_finished; ++round) {
        const std::string path = fmt::format("directory/{}.{}", index, round);
        EXPECT_THAT(get_errno(user.make_node(path, S_IFREG | 0644)), AnyOf(0, EACCES, ENOSPC));
      }
      return;
    }
    for (int round = 0; round < get_round_count() / 10 && !HasFailure(); ++round) {
      EXPECT_OK(host.set_attributes("directory", {.mode = 0777}));
      EXPECT_OK(host.set_attributes("directory", {.mode = 0755}));
      EXPECT_OK(host.clear_directory("directory"));
      EXPECT_TRUE(host.list_names("directory") == std::vector<std::string>{});
    }
    is_finished = true;
  });
}

}  // namespace
}  // namespace poolfs::test
