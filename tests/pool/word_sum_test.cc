#include "pool/integrity/word_sum.h"

#include <gtest/gtest.h>

#include <random>

namespace poolfs {
namespace {

// A single word never takes the vector instructions.
TEST(WordSumTest, SumOfARangeIsThatOfItsWords) {
  std::mt19937_64 random;
  std::vector<Word> words(300);
  for (Word& word : words) word = {random(), random()};
  words[3] = {UINT64_MAX, UINT64_MAX};
  const std::span<const std::byte> bytes = std::as_bytes(std::span(words));
  for (const PoolOffset offset : {PoolOffset{0}, PoolOffset{48}, PoolOffset{uint64_t{1} << 42}}) {
    uint64_t expected_sum = 0;
    for (size_t size = 0; size < bytes.size(); size += sizeof(Word)) {
      ASSERT_EQ(compute_sum(offset, bytes.first(size)), expected_sum) << "size " << size;
      expected_sum += compute_sum(offset + size, bytes.subspan(size, sizeof(Word)));
    }
  }
}

}  // namespace
}  // namespace poolfs
