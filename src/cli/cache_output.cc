#include "cli/cache_output.h"

#include "cli/report_output.h"
#include "common/units.h"
#include "metrics/cache_metrics.h"

namespace poolfs {
namespace {

// Longer than the interval at which each of 256 hosts reports.
constexpr std::chrono::seconds kRateWindow{10};

std::string format_hit_rate(const CacheCounts& counts) {
  const auto lookup_count = static_cast<double>(counts[kCacheHits] + counts[kCacheMisses]);
  if (lookup_count == 0) return "-";
  return fmt::format("{:.1f}%", 100 * static_cast<double>(counts[kCacheHits]) / lookup_count);
}

std::string format_eviction_age(const CacheCounts& counts) {
  if (counts[kCacheEvictions] == 0) return "-";
  const double seconds = static_cast<double>(counts[kCacheEvictionAge]) / 1000 /
                         static_cast<double>(counts[kCacheEvictions]);
  return seconds < 3600 ? fmt::format("{:.1f} s", seconds)
                        : fmt::format("{:.1f} h", seconds / 3600);
}

void print_totals(const std::vector<CacheTreeStatus>& trees) {
  constexpr std::string_view kRow = "{:>4}  {:>10}  {:>10}  {:>9}  {:>8}  {:>10}  {:>12}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "TREE", "SIZE", "BUDGET", "FILES", "HIT RATE", "EVICTIONS", "EVICTION AGE",
             "PATH");
  for (const CacheTreeStatus& tree : trees) {
    fmt::print(kRow, tree.index, format_size(tree.size),
               tree.max_size != 0 ? format_size(tree.max_size) : "none", tree.file_count,
               format_hit_rate(tree.counts), tree.counts[kCacheEvictions],
               format_eviction_age(tree.counts), escape_control_characters(tree.label));
  }
  for (const CacheTreeStatus& tree : trees) {
    if (tree.awaits_recount)
      fmt::print("SIZE and FILES of tree {} may be outdated until a host recounts it\n",
                 tree.index);
  }
}

void print_rates(const std::vector<CacheTreeStatus>& old_trees,
                 const std::vector<CacheTreeStatus>& trees,
                 std::chrono::duration<double> duration) {
  constexpr std::string_view kRow =
      "{:>4}  {:>8}  {:>8}  {:>8}  {:>10}  {:>8}  {:>10}  {:>11}  {:>12}\n";
  fmt::print("\n");
  fmt::print(kRow, "TREE", "HITS/S", "MISSES/S", "HIT RATE", "READ/S", "STORES/S", "STORED/S",
             "EVICTIONS/S", "EVICTION AGE");
  for (const CacheTreeStatus& tree : trees) {
    const auto old_tree = std::ranges::find(old_trees, tree.root, &CacheTreeStatus::root);
    if (old_tree == old_trees.end()) continue;
    CacheCounts counts{};
    std::ranges::transform(tree.counts, old_tree->counts, counts.begin(), std::minus());
    const auto get_rate = [&](CacheCounter counter) {
      return std::llround(static_cast<double>(counts[counter]) / duration.count());
    };
    fmt::print(kRow, tree.index, get_rate(kCacheHits), get_rate(kCacheMisses),
               format_hit_rate(counts), format_size(get_rate(kCacheHitBytes)),
               get_rate(kCacheStores), format_size(get_rate(kCacheStoredBytes)),
               get_rate(kCacheEvictions), format_eviction_age(counts));
  }
}

}  // namespace

nlohmann::ordered_json make_cache_trees_json(const std::vector<CacheTreeStatus>& trees) {
  auto report = nlohmann::ordered_json::array();
  for (const CacheTreeStatus& tree : trees) {
    nlohmann::ordered_json object = {
        {"index", tree.index},           {"path", tree.label},
        {"max_size", nullptr},           {"size", tree.size},
        {"file_count", tree.file_count}, {"awaits_recount", tree.awaits_recount}};
    if (tree.max_size != 0) object["max_size"] = tree.max_size;
    for (size_t index = 0; index < kCacheCounters.size(); ++index) {
      const CacheCounterInfo& counter = kCacheCounters[index];
      auto& value = object[counter.name] = tree.counts[index];
      if (counter.scale != 1) value = static_cast<double>(tree.counts[index]) * counter.scale;
    }
    report.push_back(std::move(object));
  }
  return report;
}

void CacheTreeTable::print_trees(const std::vector<CacheTreeStatus>& trees) {
  if (trees.empty()) return;
  print_totals(trees);
  const auto now = std::chrono::steady_clock::now();
  while (samples_.size() > 1 && now - samples_[1].time >= kRateWindow) samples_.pop_front();
  if (!samples_.empty()) print_rates(samples_.front().trees, trees, now - samples_.front().time);
  samples_.push_back({now, trees});
}

std::string format_placement_warning(std::string_view path) {
  return fmt::format(
      "warning: every request for {} needs the same server, since it or a directory above it had "
      "over 16 entries when it became a cache tree; create the tree in a new directory at the top "
      "of the pool\n",
      escape_control_characters(path));
}

}  // namespace poolfs
