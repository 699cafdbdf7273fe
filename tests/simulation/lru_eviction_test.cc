// Compares the evictor with exact LRU, on random mixtures of layouts, full partitions and temporary
// files.
#include <random>

#include "simulation/partition_fixture.h"

namespace poolfs::simulation {
namespace {

constexpr size_t kPartitionBlockCount = 2048;
constexpr size_t kEntryBlockCount = 1;
constexpr size_t kOtherFileBlockCount = 16;
constexpr size_t kCallsPerMaintenance = 40;

enum class EntryLayout : uint8_t { kFlat, kSubdirectory, kFanOut, kLocal, kCount };

class LruEvictionTest : public PartitionFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kCapacity = kPartitionBlockCount * kPartitionCount;

  LruEvictionTest() : PartitionFixture(kPartitionBlockCount, 8192) {
    cluster_.get_simulator().set_cas_observer({});  // It would take most of the time.
    cluster_.get_simulator().set_store_observer({});
    REQUIRE(get_first().create_cache_tree(
        {}, tree_, {.is_independent = true, .max_size = budget_ * kBlockSize}));
    REQUIRE(get_first().reclaim_space());
    other_block_count_ = REQUIRE(get_first().get_space_usage({})).data_blocks.used;
  }

  FileSystem& select_host() { return random_() % 2 == 0 ? get_first() : get_second(); }
  size_t count_live_blocks() const {
    return other_block_count_ + entries_.size() * kEntryBlockCount;
  }

  // Follows each call that changes the pool.
  void advance_time() {
    may_evict_ |=
        entries_.size() * kEntryBlockCount > budget_ || count_live_blocks() > kCapacity * 85 / 100;
    first_host_.process.sleep_for(std::chrono::milliseconds(1));
    if (++call_count_ % kCallsPerMaintenance != 0) return;
    REQUIRE(get_second().run_maintenance());
    REQUIRE(get_first().run_maintenance());
  }

  InodeNumber make_directories(const std::filesystem::path& path) {
    if (path.empty()) return kRootInode;
    if (!directories_.contains(path))
      directories_[path] =
          make_directory(make_directories(path.parent_path()), path.filename().c_str());
    return directories_[path];
  }

  void publish_file(FileSystem& host, const std::filesystem::path& path, size_t block_count) {
    REQUIRE(host.publish_file({}, make_directories(path.parent_path()), path.filename().c_str(),
                              DEFFILEMODE, std::vector<std::byte>(block_count * kBlockSize)));
  }

  std::string generate_directory(EntryLayout layout) {
    if (layout == EntryLayout::kFlat) return "cache/flat";
    if (layout == EntryLayout::kSubdirectory) return "cache/flat/team";
    if (layout == EntryLayout::kLocal) return fmt::format("cache/a/b/c/{}", random_() % 16);
    const auto bits = random_();
    return fmt::format("cache/fan/{}/{}/{}", bits % 16, bits / 16 % 16, bits / 256 % 8);
  }

  void select_layout() {
    layout_ = static_cast<EntryLayout>(random_() % size_t(EntryLayout::kCount));
  }

  void add_entries(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      entries_.push_back(fmt::format("{}/{}", generate_directory(layout_), call_count_));
      publish_file(select_host(), entries_.back(), kEntryBlockCount);
      advance_time();
    }
  }

  // A change of the attributes counts as a use.
  void use_entries(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const auto entry = entries_.begin() + static_cast<ptrdiff_t>(random_() % entries_.size());
      FileSystem& host = select_host();
      const Result<Attributes> attributes = host.lookup_path({}, *entry);
      if (!attributes) continue;
      REQUIRE(host.set_attributes({}, attributes->inode, {.modify_time = 1}));
      std::rotate(entry, entry + 1, entries_.end());
      advance_time();
    }
  }

  // The files are in no tree, and their directory is in one partition.
  void add_other_files(FileSystem& host, const std::string& directory, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      publish_file(host, fmt::format("{}/{}", directory, index), kOtherFileBlockCount);
      other_block_count_ += kOtherFileBlockCount;
      advance_time();
    }
  }

  // The removed files of all rounds exist together, since their grace period is longer.
  void use_temporary_files() {
    constexpr size_t kFileCount = kCapacity * 6 / 100 / kOtherFileBlockCount;
    for (int round = 0; round < 5; ++round) {
      add_other_files(get_second(), "temporary", kFileCount);
      for (size_t index = 0; index < kFileCount; ++index) {
        REQUIRE(get_second().unlink({}, make_directories("temporary"), std::to_string(index)));
        other_block_count_ -= kOtherFileBlockCount;
        advance_time();
      }
      // The tree's hosts compute their limit only after a change.
      add_entries(1);
    }
  }

  // Removes the victims since the previous call from `entries_`, and returns their number.
  size_t check_victims() {
    std::vector<std::string> remaining_entries;
    for (size_t index = 0; index < entries_.size(); ++index) {
      if (get_first().lookup_path({}, entries_[index])) {
        remaining_entries.push_back(entries_[index]);
      } else if (!may_evict_ || index >= entries_.size() / 2) {
        ADD_FAILURE() << entries_[index] << " was evicted at the index " << index << " of "
                      << entries_.size() << ", with " << count_live_blocks() << " live blocks";
      }
    }
    const size_t victim_count = entries_.size() - remaining_entries.size();
    entries_ = std::move(remaining_entries);
    may_evict_ = false;
    return victim_count;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  // Either the budget or the pressure limit is lower.
  const size_t budget_ = GetParam() % 2 == 0 ? kCapacity : kCapacity * 2 / 3;
  std::map<std::filesystem::path, InodeNumber> directories_;
  const InodeNumber tree_ = make_directories("cache");
  std::vector<std::string> entries_;  // Least recently used first.
  size_t other_block_count_ = 0;
  size_t call_count_ = 0;
  EntryLayout layout_{};
  bool may_evict_ = false;  // The live data has exceeded a limit since check_victims().
};

TEST_P(LruEvictionTest, EvictsOnlyOldEntriesAndOnlyForLiveData) {
  if (GetParam() % 4 < 2)
    add_other_files(get_first(), "kept", kPartitionBlockCount / kOtherFileBlockCount);
  for (const size_t percent : {40, 66}) {
    select_layout();
    add_entries((kCapacity * percent / 100 - count_live_blocks()) / kEntryBlockCount);
  }
  use_temporary_files();
  check_victims();
  size_t victim_count = 0;
  for (int step = 0; step < 8 && !HasFailure(); ++step) {
    if (random_() % 4 == 0) use_temporary_files();
    if (random_() % 4 == 0) select_layout();
    use_entries(random_() % 40);
    add_entries(kCapacity / 20 / kEntryBlockCount);
    victim_count += check_victims();
  }
  EXPECT_GT(victim_count, 500);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LruEvictionTest, testing::Range(0, 8));

}  // namespace
}  // namespace poolfs::simulation
