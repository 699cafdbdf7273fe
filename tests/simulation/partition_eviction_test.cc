#include "simulation/partition_fixture.h"

namespace poolfs::simulation {
namespace {

// Each file has one block.
class PartitionEvictionFixture : public PartitionFixture {
 protected:
  using PartitionFixture::PartitionFixture;

  void create_tree(uint64_t max_file_count) const {
    REQUIRE(get_first().create_cache_tree(
        {}, tree_, {.is_independent = true, .max_size = max_file_count * kBlockSize}));
  }
  Result<InodeNumber> publish_file(const std::string& path) {
    first_host_.process.sleep_for(std::chrono::milliseconds(1));
    auto result = get_first().publish_entry({}, tree_, path, get_bytes(path.front()));
    if (result) paths_.push_back(path);
    return result;
  }
  // The fraction of the files from the index `first` up to `end` that still exists.
  double get_remaining_fraction(size_t first, size_t end) const {
    const auto exists = [&](const std::string& path) {
      return get_second().lookup_path({}, "cache/" + path).has_value();
    };
    const auto paths = std::span(paths_).subspan(first, end - first);
    return static_cast<double>(std::ranges::count_if(paths, exists)) /
           static_cast<double>(paths.size());
  }

  const InodeNumber tree_ = make_directory(kRootInode, "cache");
  std::vector<std::string> paths_;
};

// The tree is large enough for samples of two partitions.
class PartitionBudgetTest : public PartitionEvictionFixture {
 protected:
  static constexpr size_t kBudget = 1200;
  static constexpr size_t kFileCount = 3 * kBudget;

  PartitionBudgetTest() : PartitionEvictionFixture(2 * kBudget, 4 * kBudget) {
    cluster_.get_simulator().set_cas_observer({});  // It would take most of the time.
    cluster_.get_simulator().set_store_observer({});
    create_tree(kBudget);
  }

  void publish_and_expect_newest_files(const std::function<std::string(size_t)>& get_path) {
    for (size_t index = 0; index < kFileCount; ++index) {
      REQUIRE(publish_file(get_path(index)));
      if (index % 50 == 49) REQUIRE(get_first().run_maintenance());
    }
    EXPECT_NEAR(get_remaining_fraction(0, kFileCount) * kFileCount, kBudget, kBudget / 20.0);
    EXPECT_GT(get_remaining_fraction(kFileCount - kBudget / 2, kFileCount), 0.97);
    EXPECT_LT(get_remaining_fraction(0, kBudget), 0.02);
  }
};

TEST_F(PartitionBudgetTest, KeepsTheNewestFilesOfDistributedDirectories) {
  for (const char* name : {"0", "1", "2"}) make_directory(tree_, name);
  publish_and_expect_newest_files(
      [](size_t index) { return fmt::format("{}/{}", index % 3, index); });
}

TEST_F(PartitionBudgetTest, KeepsTheNewestFilesIfOnePartitionHasMostOfThem) {
  make_directory(make_directory(make_directory(make_directory(tree_, "a"), "b"), "c"), "local");
  publish_and_expect_newest_files([](size_t index) {
    return fmt::format("{}{}", index % 4 == 0 ? "" : "a/b/c/local/", index);
  });
}

class FullPartitionTest : public PartitionEvictionFixture {
 protected:
  static constexpr size_t kBlockCount = 64;

  FullPartitionTest() : PartitionEvictionFixture(kBlockCount) {
    create_tree(kBlockCount * kPartitionCount * 2);
  }
};

TEST_F(FullPartitionTest, OperationEvictsOnlyWhereItLacksSpace) {
  constexpr size_t kSpreadCount = 80;
  for (size_t index = 0; index < kSpreadCount; ++index)
    REQUIRE(publish_file(std::to_string(index)));
  // Names with one stem share a partition, and each long name takes a block there.
  for (size_t index = 0; index < 4 * kBlockCount; ++index)
    REQUIRE(publish_file(fmt::format("{:024}.{:0175}", 0, index)));
  EXPECT_LT(get_remaining_fraction(kSpreadCount, paths_.size()), 0.5);
  // They are the oldest files, but only one in kPartitionCount is in the full partition.
  EXPECT_GT(get_remaining_fraction(0, kSpreadCount), 0.7);
}

}  // namespace
}  // namespace poolfs::simulation
