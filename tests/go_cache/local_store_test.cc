// Each LocalStore has its own descriptors, and so stands for one process.
#include "tools/go_cache/local_store.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"

namespace poolfs::go_cache {
namespace {

constexpr size_t kOutputSize = 100'000;

// The action whose ID starts with `index` has the output make_content(index).
class LocalStoreTest : public testing::Test {
 protected:
  std::unique_ptr<LocalStore> open_store() const {
    return REQUIRE(LocalStore::open(directory_.get_path()));
  }

  static std::string make_content(uint8_t index) {
    std::string content(kOutputSize, static_cast<char>(index));
    return content;
  }

  // Returns the path of the output.
  static std::string add_entry(LocalStore& store, uint8_t index) {
    Entry entry{.output_size = kOutputSize};
    const std::string content = make_content(index);
    crypto_hash_sha256(entry.output_id.data(), reinterpret_cast<const uint8_t*>(content.data()),
                       content.size());
    const auto output = REQUIRE(store.create_output());
    REQUIRE(output->append_bytes(std::as_bytes(std::span(content))));
    REQUIRE(store.add_output(entry, *output));
    REQUIRE(store.add_entry({index}, entry));
    return store.get_output_path(entry);
  }

  uint64_t sum_file_sizes() const {
    uint64_t sum = 0;
    for (const auto& file : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
      if (file.is_regular_file()) sum += file.file_size() / file.hard_link_count();
    }
    return sum;
  }

  TemporaryDirectory directory_;
};

TEST_F(LocalStoreTest, SizeStaysBoundedOverManyCommands) {
  for (uint8_t index = 0; index < 50; ++index) {
    const auto store = open_store();
    add_entry(*store, index);
    REQUIRE(store->trim_files(10 * kOutputSize));
    ASSERT_LE(sum_file_sizes(), 10 * kOutputSize);
  }
  EXPECT_GE(sum_file_sizes(), 5 * kOutputSize);
}

TEST_F(LocalStoreTest, TrimRemovesTheLeastRecentlyUsedOutput) {
  const auto now = std::filesystem::file_time_type::clock::now();
  std::filesystem::last_write_time(add_entry(*open_store(), 0), now - std::chrono::hours(2));
  std::filesystem::last_write_time(add_entry(*open_store(), 1), now - std::chrono::hours(1));
  EXPECT_TRUE(open_store()->find_entry({0}));
  REQUIRE(open_store()->trim_files(2 * kOutputSize));
  EXPECT_TRUE(open_store()->find_entry({0}));
  EXPECT_FALSE(open_store()->find_entry({1}));
}

TEST_F(LocalStoreTest, TrimKeepsTheOutputsOfARunningCommand) {
  const std::string found_path = add_entry(*open_store(), 0);
  add_entry(*open_store(), 1);
  auto running_store = open_store();
  EXPECT_TRUE(running_store->find_entry({0}));
  const std::string duplicate_path = add_entry(*running_store, 1);
  const std::string new_path = add_entry(*running_store, 2);

  REQUIRE(open_store()->trim_files(0));
  EXPECT_EQ(read_file(found_path), make_content(0));
  EXPECT_EQ(read_file(duplicate_path), make_content(1));
  EXPECT_EQ(read_file(new_path), make_content(2));
  for (const uint8_t index : {0, 1, 2}) EXPECT_TRUE(open_store()->find_entry({index}));
  running_store.reset();
  REQUIRE(open_store()->trim_files(0));
  EXPECT_LT(sum_file_sizes(), kOutputSize);
}

TEST_F(LocalStoreTest, ConcurrentCommandsNeverLoseAnOutput) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      for (int round = 0; round < 200; ++round) {
        const auto store = open_store();
        REQUIRE(store->trim_files(0));
        const auto index = static_cast<uint8_t>(round % 3);
        const std::optional<Entry> entry = store->find_entry({index});
        const std::string path = entry ? store->get_output_path(*entry) : add_entry(*store, index);
        ASSERT_EQ(read_file(path), make_content(index));
      }
    });
  }
}

TEST_F(LocalStoreTest, TruncatedOutputIsAMissAndIsReplaced) {
  std::filesystem::resize_file(add_entry(*open_store(), 7), 10);
  EXPECT_FALSE(open_store()->find_entry({7}));
  std::filesystem::resize_file(add_entry(*open_store(), 7), 10);
  EXPECT_EQ(read_file(add_entry(*open_store(), 7)), make_content(7));
}

TEST_F(LocalStoreTest, DamagedOutputIsAMissAndIsReplaced) {
  write_file(add_entry(*open_store(), 7), make_content(0));
  EXPECT_FALSE(open_store()->find_entry({7}));
  write_file(add_entry(*open_store(), 7), make_content(0));
  EXPECT_EQ(read_file(add_entry(*open_store(), 7)), make_content(7));
}

TEST_F(LocalStoreTest, PinsNeedNoDescriptorsAndEndWithAKilledCommand) {
  EXPECT_EQ(test::run_in_process([this] {
              const rlimit limit{32, 32};
              setrlimit(RLIMIT_NOFILE, &limit);
              const auto store = open_store();
              for (uint8_t index = 0; index < 50; ++index) add_entry(*store, index);
              return raise(SIGKILL);
            }),
            128 + SIGKILL);
  REQUIRE(open_store()->trim_files(10 * kOutputSize));
  EXPECT_LE(sum_file_sizes(), 10 * kOutputSize);
}

TEST_F(LocalStoreTest, PathForGoStartsWithGoCacheAndHasNoExtension) {
  const TemporaryDirectory go_cache;
  const auto store = open_store();
  REQUIRE(store->link_into_go_cache(go_cache.get_path()));
  add_entry(*store, 1);
  const std::filesystem::path path = store->get_path_for_go(store->find_entry({1}).value());
  EXPECT_TRUE(path.string().starts_with(go_cache.get_path().string()));
  EXPECT_EQ(path.extension(), "");
  EXPECT_EQ(read_file(path), make_content(1));
}

}  // namespace
}  // namespace poolfs::go_cache
