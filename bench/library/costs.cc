// Counts the pool accesses of each operation of the main job, for the roofline.
#include <algorithm>
#include <numeric>
#include <random>
#include <unordered_map>

#include "harness.h"
#include "observed_pool.h"

namespace poolfs::bench {
namespace {

constexpr uint64_t kObjectCount = 50'000;
constexpr uint64_t kLineSize = 64;
// A line is cold unless one of this many preceding batches touched it.
constexpr uint64_t kWarmBatchCount = 256;

struct AccessCounts {
  uint64_t batches = 0;
  uint64_t cold_batches = 0;  // Each waits for memory once, if its lines are fetched in parallel.
  uint64_t cold_lines = 0;
  uint64_t cas_operations = 0;
  uint64_t copied_bytes = 0;
};

// For one thread.
class AccessCounter {
 public:
  AccessCounts take_counts() { return std::exchange(counts_, {}); }

  void count_batch(std::span<const PoolOperation> batch) {
    using Kind = PoolOperation::Kind;
    ++batch_number_;
    ++counts_.batches;
    const uint64_t initial_cold_lines = counts_.cold_lines;
    for (const PoolOperation& operation : batch) {
      if (operation.kind == Kind::kFence || operation.kind == Kind::kPrefetch) continue;
      if (operation.kind == Kind::kCas) ++counts_.cas_operations;
      counts_.copied_bytes += operation.length;
      const uint64_t begin = to_integer(operation.offset);
      const uint64_t end = begin + std::max<uint64_t>(operation.length, 1);
      for (uint64_t line = begin / kLineSize; line * kLineSize < end; ++line) {
        const uint64_t last_use = std::exchange(last_batch_numbers_[line], batch_number_);
        if (last_use + kWarmBatchCount < batch_number_) ++counts_.cold_lines;
      }
    }
    if (counts_.cold_lines > initial_cold_lines) ++counts_.cold_batches;
  }

 private:
  AccessCounts counts_;
  uint64_t batch_number_ = kWarmBatchCount;
  std::unordered_map<uint64_t, uint64_t> last_batch_numbers_;
};

void print_counts(std::string_view operation_name, const AccessCounts& counts) {
  const auto print_mean = [&](std::string_view name, uint64_t count) {
    print_figure(fmt::format("costs.{}", operation_name), name,
                 static_cast<double>(count) / kObjectCount);
  };
  print_mean("batches", counts.batches);
  print_mean("cold_batches", counts.cold_batches);
  print_mean("cold_lines", counts.cold_lines);
  print_mean("cas", counts.cas_operations);
  print_mean("bytes", counts.copied_bytes);
}

}  // namespace

Result<void> measure_costs(const Settings& settings) {
  AccessCounter counter;
  const auto pool = std::make_shared<ObservedPool>(
      TRY(create_scratch_pool(settings, {.size = kGibibyte, .max_entries = 4 * kObjectCount})),
      std::bind_front(&AccessCounter::count_batch, &counter));
  const auto host = TRY(FileSystem::join(pool, {.has_maintenance_thread = false}));
  std::vector<uint64_t> numbers(kObjectCount);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::mt19937_64 random(std::random_device{}());
  for (const auto& [name, operation] : list_object_operations(*host, kRootInode)) {
    std::ranges::shuffle(numbers, random);
    counter.take_counts();
    for (const uint64_t number : numbers) TRY(operation(number));
    print_counts(name, counter.take_counts());
  }
  TRY(host->reclaim_space());
  print_counts("reclaim", counter.take_counts());
  return {};
}

}  // namespace poolfs::bench
