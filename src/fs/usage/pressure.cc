#include "fs/usage/pressure.h"

#include "alloc/allocator.h"

namespace poolfs {
namespace {

constexpr double kTargetFreeFraction = 0.10;
// With more free space there is no limit, so that unreported usage cannot cause eviction.
constexpr double kMaxLimitedFreeFraction = 0.15;
// This much transient space counts as used, except that of uploads. A busy pool always has some,
// and its writes would otherwise have less than kTargetFreeFraction.
constexpr double kMaxUsedTransientFraction = 0.03;
constexpr double kProtectedFraction = 0.5;
// Converts the units of each heap to blocks or files. A listing page is taken to be half full.
constexpr PerHeap<double> kCountsPerUnit = {{0.5, 1, 1, 8}};

int64_t TreeUsage::*get_count_member(Heap heap) {
  return heap == Heap::kData ? &TreeUsage::block_count : &TreeUsage::file_count;
}

// Returns the minimum of `compute_count` over the heaps that each count depends on.
TreeUsage combine_heaps(const std::function<double(Heap)>& compute_count) {
  TreeUsage usage = kUnlimitedUsage;
  for (const Heap heap : kHeaps) {
    int64_t& count = usage.*get_count_member(heap);
    count = static_cast<int64_t>(std::clamp(compute_count(heap), 0.0, static_cast<double>(count)));
  }
  return usage;
}

double compute_protected_count(Heap heap, uint64_t unit_count, size_t tree_count) {
  return kProtectedFraction * kCountsPerUnit[heap] * static_cast<double>(unit_count) /
         static_cast<double>(tree_count);
}

// Returns the limit that removes `deficit` from `sizes`, which are in descending order.
double compute_common_limit(std::span<const double> sizes, double deficit) {
  double sum = 0;
  for (size_t count = 1;; ++count) {
    sum += sizes[count - 1];
    const double limit = (sum - deficit) / static_cast<double>(count);
    if (count == sizes.size() || limit >= sizes[count]) return limit;
  }
}

}  // namespace

TreeUsage compute_protected_usage(const PoolContext& pool_context, size_t tree_count) {
  return combine_heaps([&](Heap heap) {
    return compute_protected_count(heap, pool_context.get_capacity(heap), tree_count);
  });
}

TreeUsage compute_pressure_limit(const PerHeap<Usage>& heaps, std::span<const TreeUsage> trees,
                                 const TransientSpace& transient_space) {
  return combine_heaps([&](Heap heap) {
    const double capacity = kCountsPerUnit[heap] * static_cast<double>(heaps[heap].capacity);
    const double transient_count = kCountsPerUnit[heap] * transient_space.unit_counts[heap];
    const double available_count =
        capacity - kCountsPerUnit[heap] * static_cast<double>(heaps[heap].used) + transient_count;
    if (available_count > kMaxLimitedFreeFraction * capacity) return HUGE_VAL;
    const double upload_count = heap == Heap::kData ? transient_space.upload_block_count : 0;
    const double free_count = available_count - std::clamp(transient_count - upload_count, 0.0,
                                                           kMaxUsedTransientFraction * capacity);
    std::vector<double> sizes(trees.size());
    std::ranges::transform(trees, sizes.begin(), [heap](const TreeUsage& usage) {
      return std::max(static_cast<double>(usage.*get_count_member(heap)), 0.0);
    });
    std::ranges::sort(sizes, std::greater());
    // If other files fill the pool, a protected tree keeps its size, and a small one may take half
    // of what is left.
    const double min_limit =
        std::min(compute_protected_count(heap, heaps[heap].capacity, trees.size()),
                 std::max(sizes.front(), (sizes.front() + free_count) / 2));
    return std::max(compute_common_limit(sizes, kTargetFreeFraction * capacity - free_count),
                    min_limit);
  });
}

// The usage is loaded before and after the transient units, and the lower one counts. So units that
// are reserved or freed between two loads are not taken for live ones.
Result<TreeUsage> load_pressure_limit(ReconnectingConnection& connection, OrphanQueue& orphans,
                                      std::span<const TreeUsage> trees) {
  PerHeap<Usage> heaps = TRY(load_heap_usage(connection));
  if (compute_pressure_limit(heaps, trees) == kUnlimitedUsage) return kUnlimitedUsage;
  TransientSpace transient_space = TRY(load_other_transient_space(connection));
  const TransientSpace own_space = count_own_transient_space(connection, orphans);
  transient_space.upload_block_count += own_space.upload_block_count;
  const PerHeap<Usage> later_heaps = TRY(load_heap_usage(connection));
  for (const Heap heap : kHeaps) {
    transient_space.unit_counts[heap] += own_space.unit_counts[heap];
    heaps[heap].used = std::min(heaps[heap].used, later_heaps[heap].used);
  }
  return compute_pressure_limit(heaps, trees, transient_space);
}

Result<PressureWords> load_pressure_words(ReconnectingConnection& connection) {
  std::array<Word, 2> words;
  TRY(load_words(connection, PressureWords::get_address(connection.get_layout()), words));
  return PressureWords{words[0], words[1]};
}

Result<TreeUsage> refresh_pressure_limit(ReconnectingConnection& connection, OrphanQueue& orphans,
                                         std::span<const TreeUsage> trees, Timestamp now,
                                         std::chrono::nanoseconds max_age) {
  const PoolOffset address = PressureWords::get_address(connection.get_layout());
  const PressureWords words = TRY(load_pressure_words(connection));
  const auto poll_time = static_cast<Timestamp>(words.poll_time.value);
  // A time in the future is from before the pool time stepped back.
  const bool is_recent = poll_time > now - max_age.count() && poll_time < now + max_age.count();
  if (is_recent || !TRY(swap_word(connection, address, words.poll_time, now))) {
    return words.get_limit();
  }
  const TreeUsage limit = TRY(load_pressure_limit(connection, orphans, trees));
  if (limit != words.get_limit()) {
    TRY(swap_word(connection, address + kWordSize, words.limit,
                  PressureWords::encode_limit(limit)));
  }
  return limit;
}

}  // namespace poolfs
