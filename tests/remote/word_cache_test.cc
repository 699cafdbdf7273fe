#include "session/read_cache/word_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

namespace poolfs {
namespace {

PoolOffset get_address(uint64_t word_index) { return PoolOffset{word_index * sizeof(Word)}; }

TEST(WordCacheTest, ReturnsOnlyTheLatestWordOfAnAddress) {
  WordCache cache(/*line_count=*/16);
  std::map<PoolOffset, Word> expected_words;
  std::mt19937_64 random(1);
  int hit_count = 0;
  for (int step = 0; step < 200'000; ++step) {
    const PoolOffset address = get_address(random() % 100);
    const uint64_t choice = random() % 10;
    if (choice == 0) {
      cache.erase(address);
      expected_words.erase(address);
    } else if (choice < 5) {
      expected_words[address] = {random() % 2, random() % 2};
      cache.insert(address, expected_words[address]);
      ASSERT_EQ(cache.find(address), expected_words[address]);
    } else if (const std::optional<Word> word = cache.find(address)) {
      ASSERT_TRUE(expected_words.contains(address));
      ASSERT_EQ(*word, expected_words[address]);
      ++hit_count;
    }
  }
  EXPECT_GT(hit_count, 20'000);
}

TEST(WordCacheTest, DropsTheLeastRecentlyUsedLine) {
  WordCache cache(/*line_count=*/4);
  for (uint64_t index = 0; index < 16; ++index) cache.insert(get_address(index), {index, 1});
  ASSERT_TRUE(cache.find(get_address(0)));
  cache.insert(get_address(16), {16, 1});
  for (uint64_t index = 0; index < 20; ++index) {
    const bool is_present = index / 4 != 1 && index <= 16;
    EXPECT_EQ(cache.find(get_address(index)),
              is_present ? std::optional(Word{index, 1}) : std::nullopt)
        << index;
  }
}

// The lines fill the only set exactly, so that none is dropped.
TEST(WordCacheTest, ConcurrentChangesNeitherTearNorHideWords) {
  constexpr uint64_t kThreadCount = 4;
  WordCache cache(/*line_count=*/kThreadCount);
  for (uint64_t index = 0; index < kThreadCount; ++index) cache.insert(get_address(4 * index), {});
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (uint64_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&cache, index] {
      for (uint64_t value = 1; value < 100'000; ++value) {
        cache.insert(get_address(4 * index), {value, value});
        ASSERT_EQ(cache.find(get_address(4 * index)), (Word{value, value}));
        const std::optional<Word> word = cache.find(get_address(4 * (value % kThreadCount)));
        ASSERT_TRUE(word);
        ASSERT_EQ(word->value, word->tag);
      }
    });
  }
}

}  // namespace
}  // namespace poolfs
