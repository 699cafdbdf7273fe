// The machine's unit costs, from which the rooflines in journal/speed follow.
#include <atomic>
#include <cstring>
#include <random>

#include "harness.h"

namespace poolfs::bench {
namespace {

constexpr uint64_t kStepCount = 2'000'000;

struct alignas(64) CacheLine {
  uint64_t next_index;
};

template <typename Step>
double measure_step_nanoseconds(const Step& step) {
  const Clock::time_point start_time = Clock::now();
  for (uint64_t index = 0; index < kStepCount; ++index) step();
  return get_seconds_since(start_time) * 1e9 / kStepCount;
}

}  // namespace

Result<void> measure_memory(const Settings& settings) {
  const uint64_t size = (settings.is_quick ? 256 : 2048) * kMebibyte;
  const auto memory = TRY(allocate_huge_pages(size));
  const std::span lines(reinterpret_cast<CacheLine*>(memory.get()), size / sizeof(CacheLine));
  // Sattolo's shuffle links all lines into one cycle.
  std::mt19937_64 random(std::random_device{}());
  for (uint64_t index = 1; index < lines.size(); ++index) {
    lines[index].next_index = std::exchange(lines[random() % index].next_index, index);
  }
  volatile uint64_t position = 0;
  print_figure("memory", "dependent_miss_ns",
               measure_step_nanoseconds([&] { position = lines[position].next_index; }));

  __int128 word = 0;
  print_figure("memory", "cas_ns", measure_step_nanoseconds([&] {
                 __sync_val_compare_and_swap(&word, word, word + 1);
               }));

  const std::vector<std::byte> block(kBlockSize);
  print_figure("memory", "block_write_ns", measure_step_nanoseconds([&] {
                 std::memcpy(memory.get() + random() % (size / kBlockSize) * kBlockSize,
                             block.data(), block.size());
                 std::atomic_thread_fence(std::memory_order_seq_cst);
               }));
  return {};
}

}  // namespace poolfs::bench
