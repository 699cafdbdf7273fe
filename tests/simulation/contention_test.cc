// What an operation does only after conflicts: a read validates the overwrite guard instead of the
// inode's slot, and any operation requests priority for the words that it keeps losing.
#include "simulation/race_fixture.h"
#include "txn/priority_request.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

// The survivor appends to the scenario's file, whose even blocks are written.
class ContendedScenario : public Scenario {
 public:
  // Above 2 for `block_count`, the file has two leaves. The second one starts at block 4.
  ContendedScenario(bool is_remote, uint32_t block_count) : Scenario(is_remote) {
    cluster.get_simulator().set_clock_frozen(false);
    execute_checked(victim, make_update(file, {.size = block_count * kBlockSize + 1}));
    survivor_handle = execute_checked(survivor, make_operation(kOpen, file)).id;
  }

  // Starts `operation` on the victim, beside appends until its `counter` rises. Returns true if the
  // victim has then paused before the access with `access_index`.
  bool run_contended_victim(const Operation& operation, Counter counter, uint64_t access_index) {
    Process& process = victim_host.process;
    const auto pause_victim = [&process] { process.pause(); };
    const auto run_accesses = [&](uint64_t access_count) {
      process.call_before_access(access_count, pause_victim);
      process.resume();
      cluster.run_fibers();
    };
    const uint64_t initial_count = victim_host.file_system->get_counter(counter);
    run_victim([&](Scenario&) { return make_victim_action(operation); }, 0, pause_victim);
    constexpr int kMaxAppendCount = 2000;
    for (int append_count = 0;
         process.is_paused() && victim_host.file_system->get_counter(counter) == initial_count;
         ++append_count) {
      if (append_count == kMaxAppendCount) {
        cluster.report_failure(fmt::format("the victim starves beside {} appends", append_count));
        break;
      }
      run_as_survivor([&] { append_byte(); });
      run_accesses(1);
    }
    if (process.is_paused()) run_accesses(access_index);
    return process.is_paused();
  }

  void append_byte() {
    execute_checked(survivor, make_transfer(kAppend, survivor_handle, 0, {.length = 1}));
  }

  // Overwrites the records and blocks that the survivor has freed last.
  void reuse_memory() {
    const OperationId handle = execute_checked(survivor, make_create(second_directory, "n3")).id;
    execute_checked(survivor, make_transfer(kWrite, handle, 0, {7, 8 * kBlockSize}));
  }

  size_t count_priority_requests() {
    std::array<Word, PriorityRequest::kWordCount> words;
    const uint64_t offset = to_integer(PriorityRequest::get_address(cluster.get_layout()));
    std::memcpy(words.data(), &cluster.get_simulator().get_memory()[offset], sizeof(words));
    return words.size() - std::ranges::count(words, 0, &Word::value);
  }

  OperationId survivor_handle = kNoHandle;
};

class ContentionTest : public RaceFixture {
 protected:
  // Runs `interfere` at each access of the second attempt of `read`. Returns the number of runs in
  // which that attempt has succeeded, and in which it has failed.
  static std::pair<int, int> explore_read(
      uint32_t block_count, Operation read,
      const std::function<void(ContendedScenario&)>& interfere) {
    std::pair<int, int> counts;
    for (uint64_t access_index = 0;; ++access_index) {
      ContendedScenario scenario(GetParam(), block_count);
      read.handle = scenario.file_handle;
      // Only a later page fault finds a reservation.
      if (read.is_page_fault) scenario.execute_checked(scenario.victim, read);
      const bool is_paused = scenario.run_contended_victim(read, Counter::kRetries, access_index);
      const FileSystem& reader = *scenario.victim_host.file_system;
      const uint64_t retry_count = reader.get_counter(Counter::kRetries);
      scenario.run_as_survivor([&] { interfere(scenario); });
      scenario.victim_host.process.resume();
      scenario.cluster.run_fibers();
      if (is_paused)
        ++(reader.get_counter(Counter::kRetries) == retry_count ? counts.first : counts.second);
      const Result<Statistics> result = scenario.finish_scenario();
      EXPECT_TRUE(result) << block_count << " blocks, pause before access " << access_index << ": "
                          << describe_error(result.error());
      if (!is_paused || !result) return counts;
    }
  }

  static Operation make_read(uint32_t block_count) {
    return make_transfer(kRead, kNoHandle, 0, {.length = block_count * uint32_t{kBlockSize}});
  }

  // Reads the whole blocks of a file without extent nodes, and of one with them.
  static void explore_change(const std::function<void(ContendedScenario&)>& change) {
    for (const uint32_t block_count : {2, 4}) {
      const auto [success_count, retry_count] =
          explore_read(block_count, make_read(block_count), [&](ContendedScenario& scenario) {
            change(scenario);
            scenario.reuse_memory();
          });
      EXPECT_GT(success_count + retry_count, 0);
    }
  }

  static void explore_transfer(OperationKind kind, uint64_t block) {
    explore_change([=](ContendedScenario& scenario) {
      scenario.execute_checked(
          scenario.survivor,
          make_transfer(kind, scenario.survivor_handle, block * kBlockSize, {3, kBlockSize}));
    });
  }

  static void explore_truncation(uint64_t size) {
    explore_change([=](ContendedScenario& scenario) {
      scenario.execute_checked(scenario.survivor, make_update(scenario.file, {.size = size}));
    });
    // Whether reuse_memory() reaches the freed blocks depends on the survivor's reservation.
    explore_read(2, make_read(2), [=](ContendedScenario& scenario) {
      scenario.execute_checked(scenario.survivor, make_update(scenario.file, {.size = size}));
      fill_data_heap(scenario.survivor);
    });
  }
};

TEST_P(ContentionTest, ReadIgnoresAppends) {
  const auto [success_count, retry_count] =
      explore_read(4, make_read(4), &ContendedScenario::append_byte);
  EXPECT_GT(success_count, 3);
}

TEST_P(ContentionTest, ReadAndOverwrite) { explore_transfer(kWrite, 0); }

TEST_P(ContentionTest, ReadAndHolePunching) { explore_transfer(kPunchHole, 0); }

TEST_P(ContentionTest, ReadAndTruncation) { explore_truncation(0); }

// These free no block, but the first leaf.
TEST_P(ContentionTest, ReadAndFillingOfAHole) {
  for (const OperationKind kind : {kWrite, kAllocate}) explore_transfer(kind, 1);
}

// The first leaf becomes the root, although every whole block stays.
TEST_P(ContentionTest, ReadAndRemovalOfTheLastLeaf) { explore_truncation(4 * kBlockSize); }

TEST_P(ContentionTest, ReadAndReclamation) {
  explore_change([](ContendedScenario& scenario) {
    scenario.survivor.close_handles();
    scenario.execute_checked(scenario.survivor,
                             make_operation(kUnlink, scenario.first_directory, "n0"));
    scenario.cluster.expire_other_hosts(scenario.survivor_host);
    scenario.cluster.reclaim_space(scenario.survivor_host);
  });
}

// A page fault also checks the reservation of its blocks, in the leaf that each append replaces.
TEST_P(ContentionTest, PageFaultAndAppend) {
  Operation read = make_transfer(kRead, kNoHandle, 4 * kBlockSize, {.length = kBlockSize});
  read.is_page_fault = true;
  explore_read(6, read, [](ContendedScenario& scenario) {
    scenario.append_byte();
    scenario.reuse_memory();
  });
}

POOLFS_INSTANTIATE_RACE_TEST(ContentionTest);

// P3: the victim dies or pauses at each access after its priority request. A simulated mapped host
// sees no priority request, since find_recent_word() needs real memory or cached words.
TEST(PriorityRequestTest, StoppedRequesterDelaysOneCommit) {
  for (const bool should_crash : {false, true}) {
    size_t abandoned_count = 0;
    bool is_paused = true;
    for (uint64_t access_index = 0; is_paused; ++access_index) {
      ContendedScenario scenario(true, 2);
      is_paused = scenario.run_contended_victim(make_update(scenario.file, {.modify_time = 2}),
                                                Counter::kAnnouncements, access_index);
      if (should_crash) scenario.cluster.crash_host(scenario.victim_host, CrashKind::kKill);
      abandoned_count += scenario.count_priority_requests();
      scenario.run_as_survivor([&] {
        Process& process = scenario.survivor_host.process;
        const auto start_time = process.get_monotonic_time();
        // A remote host learns of the priority request from its first commit.
        for (int count = 0; count < 2; ++count) scenario.append_byte();
        EXPECT_LE(process.get_monotonic_time() - start_time, kMaxPriorityRequestTimeout * 33 / 32);
        EXPECT_EQ(scenario.count_priority_requests(), 0) << access_index;
      });
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << access_index << ": " << describe_error(result.error());
    }
    EXPECT_GT(abandoned_count, 0U);
  }
}

}  // namespace
}  // namespace poolfs::simulation
