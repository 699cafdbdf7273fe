// A short, repeatable run of the channel's fuzz target. fuzz/run does the coverage-guided run.
#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "fuzz/channel_fuzzer.h"

namespace poolfs::test {
namespace {

using namespace run;

std::string generate_path(std::mt19937_64& random) {
  constexpr std::array kNames = {"f", "f", "f", "a", "a", "d", "p", "l", "m", "r", "..", ".", ""};
  std::string path = kNames[random() % kNames.size()];
  while (random() % 3 == 0) (path += '/') += kNames[random() % kNames.size()];
  return path;
}

void append_request(std::mt19937_64& random, std::vector<uint8_t>& input) {
  const auto generate_id = [&] { return random() % 2 * (random() % kFuzzedInodeCount); };
  const std::string path = generate_path(random);
  const RpcRequest request{.operation = static_cast<Operation>(random() % (kOperationCount + 1)),
                           .size = static_cast<uint32_t>(random() % 300),
                           .directory_id = generate_id(),
                           .path_size = static_cast<uint16_t>(path.size()),
                           .access_mask = static_cast<uint8_t>(random() % 8),
                           .follows_last_link = static_cast<uint8_t>(random() % 2)};
  input.resize(input.size() + sizeof(request) + kFuzzedDataSize);
  const auto bytes = std::span(input).last(sizeof(request) + kFuzzedDataSize);
  std::memcpy(bytes.data(), &request, sizeof(request));
  path.copy(reinterpret_cast<char*>(&bytes[sizeof(request)]), kFuzzedDataSize);
  while (random() % 3 == 0) bytes[random() % bytes.size()] ^= 1 << random() % 8;
}

TEST(SeededChannelFuzzTest, MutatedRequestsGiveNoFinding) {
  std::mt19937_64 random(1);
  for (int session_count = 0; session_count < 3000; ++session_count) {
    std::vector<uint8_t> input;
    for (int request_count = 0; request_count < 64; ++request_count) append_request(random, input);
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
  CallCounts counts = get_fuzzed_call_counts();
  for (uint32_t index = 0; index < kOperationCount; ++index) {
    const uint64_t served_count = counts.get_count(CallRoute::kChannel, Operation{index});
    EXPECT_GT(served_count, 100) << "operation " << index;
  }
}

}  // namespace
}  // namespace poolfs::test
