#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <random>

#include "harness.h"

namespace poolfs::bench {
namespace {

constexpr uint32_t kDirectoryCount = 10;
constexpr uint64_t kSampleCount = 5000;
constexpr uint64_t kRoundCount = 41;
constexpr std::string_view kPrefix = "capacity";

std::string get_name(uint64_t number) { return fmt::format("{:x}.o", number); }

// Returns the first directory. The files are empty, so that ten million fit into a small pool.
Result<InodeNumber> populate_pool(const std::shared_ptr<Pool>& pool, uint64_t files_per_directory) {
  const auto host = TRY(FileSystem::join(pool));
  const InodeNumber root = TRY(host->make_directory(get_caller(), kRootInode, "files", 0755)).inode;
  TRY(run_threads(kDirectoryCount, [&](uint32_t index) -> Result<void> {
    const auto writer = TRY(FileSystem::join(pool));
    const InodeNumber directory =
        TRY(writer->make_directory(get_caller(), root, std::to_string(index), 0755)).inode;
    for (uint64_t number = 0; number < files_per_directory; ++number) {
      TRY(writer->make_node(get_caller(), directory, get_name(number), S_IFREG | 0644));
    }
    return {};
  }));
  return TRY(host->lookup(get_caller(), root, "0")).inode;
}

// Prints each operation's mean latency in the median round. Every round has new objects.
Result<void> measure_operations(FileSystem& host, std::span<const ObjectOperation> operations) {
  std::map<std::string_view, std::vector<double>> latencies;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    for (const ObjectOperation& operation : operations) {
      latencies[operation.name].push_back(
          TRY(measure_mean_nanoseconds(kSampleCount, [&](uint64_t index) {
            return operation.run(round * kSampleCount + index);
          })));
    }
    TRY(host.reclaim_space(ReclaimScope::kOrphans));
  }
  for (auto& [name, values] : latencies) {
    std::ranges::sort(values);
    print_figure(kPrefix, fmt::format("{}_ns", name), values[kRoundCount / 2]);
  }
  return {};
}

Result<void> measure_listing(FileSystem& host, InodeNumber directory, uint64_t expected_count) {
  const Clock::time_point start_time = Clock::now();
  const size_t count = TRY(host.list_directory(get_caller(), directory)).entries.size();
  print_figure(kPrefix, "listing_ms", get_seconds_since(start_time) * 1e3);
  if (count == expected_count) return {};
  return make_error(EBADMSG, "listed {} of {} entries", count, expected_count);
}

}  // namespace

Result<void> measure_capacity(const std::string& pool_path, uint64_t file_count) {
  const std::shared_ptr<Pool> pool = TRY(open_pool(pool_path));
  const uint64_t files_per_directory = file_count / kDirectoryCount;
  const Clock::time_point start_time = Clock::now();
  const InodeNumber directory = TRY(populate_pool(pool, files_per_directory));
  print_figure(kPrefix, "populate_seconds", get_seconds_since(start_time));

  const auto host = TRY(FileSystem::join(pool));
  std::mt19937_64 random(std::random_device{}());
  const auto look_up_file = [&](uint64_t) -> Result<void> {
    TRY(host->lookup(get_caller(), directory, get_name(random() % files_per_directory)));
    return {};
  };
  auto operations = list_object_operations(*host, directory);
  operations.push_back({"lookup", look_up_file});
  TRY(measure_operations(*host, operations));
  return measure_listing(*host, directory, files_per_directory);
}

}  // namespace poolfs::bench
