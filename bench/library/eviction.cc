// Measures automatic eviction: its speed in a large tree, and what it costs a memory server.
#include <pthread.h>

#include <numeric>
#include <thread>

#include "harness.h"
#include "metrics/space_resources.h"
#include "observed_pool.h"
#include "server/memory_server.h"

namespace poolfs::bench {
namespace {

constexpr size_t kDirectoryCount = 4;
constexpr uint32_t kPublishersPerHost = 4;
constexpr std::chrono::microseconds kRoundTripTime{3000};
constexpr std::chrono::microseconds kFullPoolRoundTripTime{10'000};

// A cache tree whose entries are named by the order of their creation.
class NumberedTree {
 public:
  Result<void> create_tree(FileSystem& host) {
    root_ = TRY(host.make_directory(get_caller(), kRootInode, "cache", 0755)).inode;
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      directories_.push_back(
          TRY(host.make_directory(get_caller(), root_, std::to_string(index), 0755)).inode);
    }
    return host.create_cache_tree(get_caller(), root_);
  }
  Result<void> set_budget(FileSystem& host, uint64_t max_size) const {
    return host.create_cache_tree(get_caller(), root_, {.max_size = max_size});
  }
  Result<void> publish_entries(FileSystem& host, uint64_t count, size_t size) {
    const std::vector<std::byte> content(size);
    for (uint64_t index = 0; index < count; ++index) {
      const uint64_t number = entry_count_++;
      TRY(host.publish_file(get_caller(), directories_[number % kDirectoryCount],
                            fmt::format("{:064}", number), 0644, content));
    }
    return {};
  }
  uint64_t get_entry_count() const { return entry_count_; }
  // Exact LRU would have kept the latest `max_count` entries.
  Result<void> print_accuracy(FileSystem& host, std::string_view prefix, uint64_t max_count) const {
    double kept_count = 0;
    double recent_count = 0;
    for (const InodeNumber directory : directories_) {
      const Listing listing = TRY(host.list_directory(get_caller(), directory));
      for (const DirectoryEntry& entry : listing.entries) {
        ++kept_count;
        recent_count += std::stoull(entry.name) + max_count >= entry_count_ ? 1 : 0;
      }
    }
    print_figure(prefix, "budget_percent", 100 * kept_count / static_cast<double>(max_count));
    print_figure(prefix, "lru_percent", 100 * recent_count / static_cast<double>(max_count));
    return {};
  }

 private:
  InodeNumber root_{};
  std::vector<InodeNumber> directories_;
  std::atomic<uint64_t> entry_count_ = 0;
};

struct Traffic {
  std::atomic<uint64_t> batch_count = 0;
  std::atomic<uint64_t> operation_count = 0;
};

// The threads that an evictor starts inherit its name.
bool is_evictor_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::string_view(name.data()) == "evictor";
}

Result<double> count_evictions(FileSystem& host) {
  return static_cast<double>(TRY(host.get_cache_trees(get_caller())).at(0).counts[kCacheEvictions]);
}

Result<void> print_timeline(FileSystem& host, const NumberedTree& tree, double seconds) {
  constexpr int kIntervalSeconds = 3;
  for (int second = kIntervalSeconds; second <= seconds; second += kIntervalSeconds) {
    const uint64_t entry_count = tree.get_entry_count();
    std::this_thread::sleep_for(std::chrono::seconds(kIntervalSeconds));
    const Usage blocks = TRY(host.get_space_usage(get_caller())).data_blocks;
    const uint64_t tree_size = TRY(host.get_cache_trees(get_caller())).at(0).size;
    const std::string prefix = fmt::format("eviction.second{}", second);
    print_figure(prefix, "used_percent", get_used_percent(blocks));
    print_figure(prefix, "reported_percent",
                 get_used_percent({blocks.capacity, tree_size / kBlockSize}));
    print_figure(prefix, "publishes_per_second",
                 static_cast<double>(tree.get_entry_count() - entry_count) / kIntervalSeconds);
  }
  return {};
}

}  // namespace

Result<void> measure_eviction_scale(const Settings& settings, uint64_t file_count) {
  MakePoolOptions options{.size = file_count * 900 + 256 * kMebibyte};
  options.max_entries = file_count * 2 * 100 / 98 + 8192;
  options.max_hosts = 2;
  const auto host = TRY(FileSystem::join(TRY(create_scratch_pool(settings, options)),
                                         {.has_maintenance_thread = false}));
  NumberedTree tree;
  TRY(tree.create_tree(*host));
  TRY(tree.publish_entries(*host, file_count, 0));
  auto start_time = Clock::now();
  TRY(tree.set_budget(*host, kGibibyte));
  print_figure("eviction_scale", "set_budget_seconds", get_seconds_since(start_time));
  start_time = Clock::now();
  TRY(host->run_maintenance());
  const double seconds = get_seconds_since(start_time);
  print_figure("eviction_scale", "evictions", TRY(count_evictions(*host)));
  print_figure("eviction_scale", "eviction_seconds", seconds);
  return {};
}

Result<void> measure_remote_eviction(const Settings& settings, uint64_t file_count,
                                     bool fills_pool) {
  const uint32_t host_count = settings.get_host_counts({16}).front();
  MakePoolOptions options{.size = file_count * 9 * kBlockSize / 4 + host_count * 16 * kMebibyte};
  options.max_hosts = host_count + 2;
  // As in a pool of files of 64 kB.
  options.max_entries = file_count * 16;
  const auto pool = TRY(create_scratch_pool(settings, options));
  const auto mapped_host = TRY(FileSystem::join(pool));
  const uint64_t block_count = TRY(mapped_host->get_space_usage(get_caller())).data_blocks.capacity;
  if (fills_pool) file_count = block_count * 8 / 10;
  NumberedTree tree;
  TRY(tree.create_tree(*mapped_host));
  {
    const auto publisher = TRY(FileSystem::join(pool));
    TRY(tree.set_budget(*publisher, (fills_pool ? block_count : file_count) * kBlockSize));
    TRY(tree.publish_entries(*publisher, file_count, 1));
  }

  const auto server = TRY(MemoryServer::start(pool, {.listen_address = "127.0.0.1:0"}));
  std::array<Traffic, 2> traffic;  // Of the other threads, and of the evictors.
  const auto observe_batch = [&traffic, fills_pool](std::span<const PoolOperation> batch) {
    Traffic& counts = traffic[is_evictor_thread() ? 1 : 0];
    ++counts.batch_count;
    counts.operation_count += batch.size();
    std::this_thread::sleep_for(fills_pool ? kFullPoolRoundTripTime : kRoundTripTime);
  };
  std::vector<std::unique_ptr<FileSystem>> hosts(host_count);
  for (auto& host : hosts) {
    host = TRY(FileSystem::join(
        std::make_shared<ObservedPool>(TRY(open_pool(server->get_url())), observe_batch)));
  }
  const auto start_time = Clock::now();
  TRY(run_threads(host_count * kPublishersPerHost + 1, [&](uint32_t index) -> Result<void> {
    if (index == 0)
      return fills_pool ? print_timeline(*mapped_host, tree, settings.seconds) : Result<void>();
    while (get_seconds_since(start_time) < settings.seconds) {
      TRY(tree.publish_entries(*hosts[index % host_count], 1, 1));
    }
    return {};
  }));
  const std::string prefix = fmt::format("eviction.{}", host_count);
  const double eviction_count = TRY(count_evictions(*mapped_host));
  const auto publish_count = static_cast<double>(tree.get_entry_count() - file_count);
  const auto print_traffic = [&](const std::string& name, const Traffic& counts, double count) {
    print_figure(prefix, name + ".per_second", count / settings.seconds);
    print_figure(prefix, name + ".batches", static_cast<double>(counts.batch_count) / count);
    print_figure(prefix, name + ".operations", static_cast<double>(counts.operation_count) / count);
  };
  print_traffic("publish", traffic[0], publish_count);
  print_traffic("evict", traffic[1], eviction_count);
  return tree.print_accuracy(*mapped_host, prefix, file_count);
}

}  // namespace poolfs::bench
