#include "session/read_cache/circular_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace poolfs {
namespace {

std::span<const std::byte> get_key_bytes(const uint64_t& key) {
  return std::as_bytes(std::span(&key, 1));
}

TEST(CircularCacheTest, ReturnsOnlyTheLatestValueOfAKey) {
  CircularCache log(64, 32);
  std::map<uint64_t, std::vector<std::byte>> expected_values;
  std::mt19937_64 random(1);
  int hit_count = 0;
  for (int step = 0; step < 200'000; ++step) {
    const uint64_t key = random() % 100;
    const uint64_t choice = random() % 10;
    if (choice < 5) {
      std::vector<std::byte>& value = expected_values[key];
      value.resize(random() % 8 * 13);
      std::ranges::generate(value, [&] { return static_cast<std::byte>(random()); });
      std::ranges::copy(value, log.allocate_value(get_key_bytes(key), value.size()).begin());
    } else if (const auto value = log.find_value(get_key_bytes(key))) {
      ASSERT_TRUE(std::ranges::equal(*value, expected_values.at(key))) << "step " << step;
      ++hit_count;
    }
  }
  EXPECT_GT(hit_count, 20'000);
}

TEST(CircularCacheTest, KeepsAKeyThatIsInUse) {
  CircularCache log(1024, 4);
  const uint64_t hot_key = 0;
  log.allocate_value(get_key_bytes(hot_key), 56);
  for (uint64_t key = 1; key < 10'000; ++key) {
    log.allocate_value(get_key_bytes(key), 56);
    ASSERT_TRUE(log.find_value(get_key_bytes(hot_key))) << "after key " << key;
  }
  EXPECT_FALSE(log.find_value(get_key_bytes(1)));
}

// With small entries, the sets of the index fill before the log does.
TEST(CircularCacheTest, KeepsAKeyThatIsInUseInAFullSet) {
  CircularCache log(64, 256);
  const uint64_t hot_key = 0;
  log.allocate_value(get_key_bytes(hot_key), 16);
  for (uint64_t key = 1; key < 10'000; ++key) {
    log.allocate_value(get_key_bytes(key), 16);
    ASSERT_TRUE(log.find_value(get_key_bytes(hot_key))) << "after key " << key;
  }
}

}  // namespace
}  // namespace poolfs
