// A short, repeatable run of the protocol's fuzz target. fuzz/run does the coverage-guided run.
#include <gtest/gtest.h>

#include <random>

#include "remote/fuzz/protocol_fuzzer.h"
#include "remote/request_bytes.h"

namespace poolfs::test {
namespace {

std::vector<PoolOperation> generate_batch(std::mt19937_64& random) {
  static const ByteBuffer payload(kMinBulkSize + 64, std::byte{1});
  static constexpr Dependency kDependency{
      .index_scale = 16, .min_length = 32, .source_distance = 1, .index = {0, 8}};
  std::vector<PoolOperation> batch(random() % 8);
  for (PoolOperation& operation : batch) {
    // Few addresses and values, so that comparisons often succeed, and ranges end at the pool's
    // end.
    operation = {.kind = static_cast<PoolOperation::Kind>(random() % 10),
                 .is_required = random() % 2 == 0,
                 .length = static_cast<uint32_t>(random() % 4 * sizeof(Word)),
                 .offset = PoolOffset{kFuzzedPoolSize - random() % 16 * sizeof(Word)},
                 .input = payload.data(),
                 .expected = {.value = random() % 2},
                 .desired = {.value = random() % 2}};
    if (operation.is_dependent()) operation.input = &kDependency;
    if (operation.kind <= PoolOperation::Kind::kWrite && random() % 32 == 0) {
      operation.length += kMinBulkSize - sizeof(Word);
      operation.offset = PoolOffset{to_integer(operation.offset) - kMinBulkSize};
    }
  }
  return batch;
}

void mutate_bytes(std::mt19937_64& random, ByteBuffer& bytes) {
  if (bytes.empty()) return;
  const auto position = bytes.begin() + static_cast<ptrdiff_t>(random() % bytes.size());
  switch (random() % 4) {
    case 0:
      *position ^= std::byte{1} << random() % 8;
      break;
    case 1:
      bytes.insert(position, static_cast<std::byte>(random()));
      break;
    case 2:
      bytes.erase(position);
      break;
    default:
      bytes.erase(position, bytes.end());
  }
}

TEST(SeededFuzzTest, MutatedFramesGiveNoFinding) {
  constexpr uint64_t kInputCount = 100'000;
  std::mt19937_64 random(1);
  for (uint64_t index = 0; index < kInputCount; ++index) {
    const auto mode = static_cast<FuzzMode>(random() % static_cast<int>(FuzzMode::kCount));
    const std::vector<PoolOperation> batch = generate_batch(random);
    ByteBuffer input = encode_request(batch);
    if (mode >= FuzzMode::kBatchBody) {
      input.resize(input.size() - get_bulk_size(batch, PoolOperation::Kind::kWrite));
      input.erase(input.begin(), input.begin() + kFrameHeaderSize);
    }
    for (uint64_t count = random() % 3; count > 0; --count) mutate_bytes(random, input);
    input.insert(input.begin(),
                 {static_cast<std::byte>(mode), static_cast<std::byte>(random() % 10)});
    LLVMFuzzerTestOneInput(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  }
  EXPECT_GT(get_fuzzed_batch_count(), kInputCount / 20);
  EXPECT_LT(get_fuzzed_batch_count(), kInputCount / 2);
}

}  // namespace
}  // namespace poolfs::test
