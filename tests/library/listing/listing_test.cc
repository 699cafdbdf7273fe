// Directory listings are snapshots, also while other hosts change the directory.
#include <fstream>
#include <numeric>
#include <random>
#include <set>

#include "library/concurrency.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

constexpr int kWriterCount = 3;

class ListingTest : public LibraryTest {
 protected:
  // Each writer calls `change` on a host of its own, with steps from 0, while `second_` passes
  // listings of the root to `check`. Both keep running until the other has done enough rounds.
  void list_during_changes(const std::function<void(const TestHost&, int, int)>& change,
                           const std::function<void(const std::vector<std::string>&)>& check) {
    std::atomic<int> step_count = 0;
    std::stop_source stop;
    run_threads(kWriterCount + 1, [&](int index) {
      const std::shared_ptr<void> stop_on_exit(nullptr, [&](void*) { stop.request_stop(); });
      if (index == kWriterCount) {
        for (int round = 0; (round < 100 || step_count < 3000) && !stop.stop_requested(); ++round) {
          check(REQUIRE(second_.list_names("")));
          if (HasFailure()) return;
        }
        return;
      }
      const TestHost host = pool_->join_host({.has_maintenance_thread = true});
      for (int step = 0; !stop.stop_requested(); ++step, ++step_count) change(host, index, step);
      removal_log_wrap_count_ += host->get_counter(Counter::kRingWraps);
    });
  }

  // Each of the files is renamed from "ID.GENERATION" to the next generation, again and again.
  void check_renames_are_atomic(int files_per_writer) {
    const int file_count = kWriterCount * files_per_writer;
    for (int id = 0; id < file_count; ++id) REQUIRE(first_.write_file(fmt::format("{}.0", id), ""));
    std::vector<int> expected_ids(file_count);
    std::iota(expected_ids.begin(), expected_ids.end(), 0);
    list_during_changes(
        [&](const TestHost& host, int writer, int step) {
          const int id = writer * files_per_writer + step % files_per_writer;
          const int generation = step / files_per_writer;
          REQUIRE(host.rename(fmt::format("{}.{}", id, generation),
                              fmt::format("{}.{}", id, generation + 1)));
        },
        [&](const std::vector<std::string>& names) {
          std::vector<int> ids;
          for (const std::string& name : names) ids.push_back(std::stoi(name));
          std::sort(ids.begin(), ids.end());
          ASSERT_EQ(ids, expected_ids);
        });
  }

  std::atomic<uint64_t> removal_log_wrap_count_ = 0;  // Of the writers.
};
INSTANTIATE_FOR_BACKENDS(ListingTest);

TEST_P(ListingTest, MatchesSetThroughGrowthAndShrinkage) {
  create_pool({.format = {.max_entries = 40'000}});
  std::set<std::string> expected;
  std::mt19937 random(1);
  for (const size_t target_count : {1, 15, 16, 500, 3, 5000, 2000, 4000, 0, 20}) {
    while (expected.size() != target_count) {
      const TestHost& host = random() % 2 == 0 ? first_ : second_;
      const std::string name = std::to_string(random()) + std::string(random() % 240, 'x');
      if (expected.size() < target_count) {
        ASSERT_OK(host.make_node(name, S_IFREG | 0644));
        expected.insert(name);
      } else {
        auto victim = expected.lower_bound(name);
        if (victim == expected.end()) victim = expected.begin();
        ASSERT_OK(host.unlink(*victim));
        expected.erase(victim);
      }
    }
    ASSERT_TRUE(REQUIRE(first_.list_names("")) == std::vector(expected.begin(), expected.end()))
        << "target_count " << target_count;
    pool_->check_exactly();
  }
}

// Each listing advances the previous snapshot: by the removal logs after few changes, and otherwise
// by comparing all slots. Earlier snapshots must not change.
TEST_P(ListingTest, MatchesModelAfterEachGroupOfChanges) {
  constexpr int kNameCount = 12'000;
  std::map<std::string, uint32_t> expected_types;
  create_pool({.format = {.max_entries = 60'000, .removal_log_capacity = 64},
               .populate_base = [&](const std::filesystem::path& base) {
                 for (int number = 0; number < kNameCount; number += 10) {
                   std::ofstream(base / std::to_string(number));
                   expected_types[std::to_string(number)] = S_IFREG;
                 }
               }});
  const TestHost writer = pool_->join_mapped_host();
  std::mt19937 random(1);
  const auto change_directory = [&] {
    const std::string name = std::to_string(random() % kNameCount);
    const std::string target = std::to_string(random() % kNameCount);
    if (!expected_types.contains(name)) {
      expected_types[name] = random() % 2 == 0 ? S_IFIFO : S_IFSOCK;
      REQUIRE(writer.make_node(name, expected_types[name]));
    } else if (const uint32_t type = expected_types.extract(name).mapped(); random() % 2 == 0) {
      REQUIRE(writer.rename(name, target));
      expected_types[target] = type;
    } else {
      REQUIRE(writer.unlink(name));
    }
  };
  // Reads 100 entries at a time, as readdir does.
  const auto read_types = [](const DirectorySnapshot& snapshot) {
    std::map<std::string, uint32_t> types;
    for (size_t index = 0; index < snapshot.get_entry_count(); index += 100) {
      snapshot.visit_entries(index, [&](const DirectoryEntryView& entry) {
        EXPECT_TRUE(types.emplace(entry.name, entry.type).second) << entry.name;
        return types.size() < index + 100;
      });
    }
    return types;
  };
  std::vector<std::pair<DirectorySnapshot, std::map<std::string, uint32_t>>> history;
  for (const int change_count : {0, 1, 9000, 1, 1, 2, 0, 30, 1000, 5, 60, 1, 3000, 40, 40}) {
    for (int index = 0; index < change_count; ++index) change_directory();
    history.emplace_back(REQUIRE(first_->take_directory_snapshot({}, kRootInode)), expected_types);
  }
  for (const auto& [snapshot, types] : history) EXPECT_TRUE(read_types(snapshot) == types);
  EXPECT_EQ(first_->get_counter(Counter::kListingRestarts), 0);
}

TEST_P(ListingTest, ShowsExactlyOneNameOfEachRenamedFile) {
  create_pool();
  check_renames_are_atomic(200);
}

TEST_P(ListingTest, ShowsExactlyOneNameWhenRemovalLogsWrap) {
  create_pool({.format = {.removal_log_capacity = 8}});
  check_renames_are_atomic(10);
  EXPECT_GT(removal_log_wrap_count_, 2000);
}

// A writer creates N + 1 before it removes N, so a snapshot has one or two consecutive numbers.
TEST_P(ListingTest, ShowsCreationsAndRemovalsInOrder) {
  create_pool();
  for (int writer = 0; writer < kWriterCount; ++writer) {
    ASSERT_OK(first_.write_file(fmt::format("{}0", writer), ""));
    for (int index = 0; index < 100; ++index) {
      ASSERT_OK(first_.write_file(fmt::format("stable{}.{}", writer, index), ""));
    }
  }
  list_during_changes(
      [](const TestHost& host, int writer, int step) {
        REQUIRE(host.make_node(fmt::format("{}{}", writer, step + 1), S_IFREG | 0644));
        REQUIRE(host.unlink(fmt::format("{}{}", writer, step)));
      },
      [](const std::vector<std::string>& names) {
        std::map<char, std::multiset<int>> numbers;
        for (const std::string& name : names) {
          numbers[name[0]].insert(name[0] == 's' ? 0 : std::stoi(name.substr(1)));
        }
        ASSERT_EQ(numbers['s'].size(), 100 * kWriterCount);
        for (char writer = '0'; writer < '0' + kWriterCount; ++writer) {
          const std::multiset<int>& seen = numbers[writer];
          ASSERT_THAT(seen.size(), testing::AnyOf(1, 2));
          ASSERT_EQ(*seen.rbegin() - *seen.begin(), seen.size() - 1);
        }
      });
}

}  // namespace
}  // namespace poolfs::test
