// Each host is a process that publishes 4 KiB objects in one directory. Throughput includes
// generating the content, unlinking an old object for each new one, and reclaiming its space.
#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "harness.h"
#include "tools/bench/patterns/cache_directory.h"
#include "tools/bench/patterns/object_content.h"
#include "tools/bench/shared_array.h"

namespace poolfs::bench {
namespace {

constexpr size_t kObjectSize = 4096;
constexpr uint64_t kLiveObjectCount = 16384;  // Of all hosts together.
constexpr uint32_t kMaxHostCount = 256;

enum class Naming : uint8_t { kNewNames, kOneName };

class Store {
 public:
  virtual ~Store() = default;
  virtual Result<void> publish_object(const std::string& temporary_name, const std::string& name,
                                      std::span<const std::byte> content) = 0;
  virtual Result<void> check_object(const std::string& name, std::span<std::byte> buffer) = 0;
  virtual Result<void> remove_object(const std::string& name) = 0;
  virtual uint64_t count_events(Counter /*counter*/) const { return 0; }
};
using StoreFactory = std::function<Result<std::unique_ptr<Store>>()>;

class PoolStore final : public Store {
 public:
  explicit PoolStore(std::unique_ptr<FileSystem> host) : host_(std::move(host)) {}

  Result<void> publish_object(const std::string& temporary_name, const std::string& name,
                              std::span<const std::byte> content) override {
    return publish_file(*host_, kRootInode, temporary_name, name, content);
  }
  Result<void> check_object(const std::string& name, std::span<std::byte> buffer) override {
    TRY(fetch_file(*host_, kRootInode, name, buffer));
    return {};
  }
  Result<void> remove_object(const std::string& name) override {
    return host_->unlink(get_caller(), kRootInode, name);
  }
  uint64_t count_events(Counter counter) const override { return host_->get_counter(counter); }

 private:
  std::unique_ptr<FileSystem> host_;
};

class KernelStore final : public Store {
 public:
  explicit KernelStore(CacheDirectory directory) : directory_(std::move(directory)) {}

  Result<void> publish_object(const std::string& temporary_name, const std::string& name,
                              std::span<const std::byte> content) override {
    TRY(directory_.create_file(temporary_name, O_WRONLY | O_EXCL, 0666,
                               [&](FileDescriptor file, const std::string& path) {
                                 return write_and_close(std::move(file), path, content);
                               }));
    return directory_.publish_file(temporary_name, name);
  }
  Result<void> check_object(const std::string& name, std::span<std::byte> buffer) override {
    TRY(verify_object(TRY(directory_.fetch_file(name, buffer)), name));
    return {};
  }
  Result<void> remove_object(const std::string& name) override {
    return directory_.remove_file(name);
  }

 private:
  CacheDirectory directory_;
};

struct HostResult {
  LatencyHistogram latency;
  uint64_t retry_count = 0;
};

// All hosts measure the same interval, which begins after a warm-up of half its length.
struct Rendezvous {
  std::atomic<uint32_t> joined_count{0};
  std::atomic<uint32_t> finished_count{0};
  std::atomic<Clock::time_point> start_time{};
};

class Publisher {
 public:
  Publisher(Store& store, Naming naming, uint32_t host_index, uint32_t host_count)
      : store_(store),
        naming_(naming),
        host_index_(host_index),
        window_size_(kLiveObjectCount / host_count) {}

  Result<void> publish_until(Clock::time_point end_time, LatencyHistogram& latency) {
    for (Clock::time_point now = Clock::now(); now < end_time; ++published_count_) {
      const std::string name = get_name(published_count_);
      const std::string temporary_name = fmt::format("{}-{:x}.tmp", host_index_, published_count_);
      fill_object(content_, name, {0, host_index_}, published_count_);
      const Clock::time_point start_time = Clock::now();
      TRY(store_.publish_object(temporary_name, name, content_));
      now = Clock::now();
      latency.record_latency(now - start_time);
      if (naming_ == Naming::kNewNames && published_count_ >= window_size_) {
        TRY(store_.remove_object(get_name(published_count_ - window_size_)));
      }
    }
    return {};
  }

  Result<void> check_live_objects() {
    std::array<std::byte, kObjectSize + 1> buffer{};
    for (uint64_t age = 1; age <= std::min(window_size_, published_count_); ++age) {
      TRY(store_.check_object(get_name(published_count_ - age), buffer));
    }
    return {};
  }

 private:
  std::string get_name(uint64_t number) const {
    return naming_ == Naming::kOneName ? "object.o" : fmt::format("{}-{:x}.o", host_index_, number);
  }

  Store& store_;
  const Naming naming_;
  const uint32_t host_index_;
  const uint64_t window_size_;
  uint64_t published_count_ = 0;
  std::array<std::byte, kObjectSize> content_{};
};

void wait_until(const std::function<bool()>& condition) {
  while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void print_results(const std::string& prefix, std::span<const HostResult> results, Naming naming,
                   double seconds) {
  HostResult total;
  uint64_t min_count = UINT64_MAX;
  for (const HostResult& result : results) {
    total.latency.merge_from(result.latency);
    total.retry_count += result.retry_count;
    min_count = std::min(min_count, result.latency.get_count());
  }
  const auto count = static_cast<double>(total.latency.get_count());
  const double operations_per_publish = naming == Naming::kNewNames ? 4 : 3;
  print_figure(prefix, "per_second", count / seconds);
  print_figure(prefix, "p50_us", total.latency.get_quantile_microseconds(0.5));
  print_figure(prefix, "p99_us", total.latency.get_quantile_microseconds(0.99));
  print_figure(prefix, "retries_per_operation",
               static_cast<double>(total.retry_count) / count / operations_per_publish);
  // The slowest host's publishes, as a fraction of an equal share.
  print_figure(prefix, "min_share", static_cast<double>(min_count * results.size()) / count);
}

Result<void> measure_hosts(const Settings& settings, const std::string& prefix,
                           const StoreFactory& open_store, Naming naming, uint32_t host_count) {
  const auto duration =
      duration_cast<Clock::duration>(std::chrono::duration<double>(settings.seconds));
  const auto results = TRY(SharedArray<HostResult>::allocate(host_count));
  const auto shared = TRY(SharedArray<Rendezvous>::allocate(1));
  Rendezvous& rendezvous = shared[0];
  TRY(run_processes(host_count, [&](uint32_t host_index) -> Result<void> {
    const std::unique_ptr<Store> store = TRY(open_store());
    if (++rendezvous.joined_count == host_count)
      rendezvous.start_time = Clock::now() + duration / 2;
    wait_until([&] { return rendezvous.start_time.load() != Clock::time_point(); });

    Publisher publisher(*store, naming, host_index, host_count);
    HostResult& result = results[host_index];
    TRY(publisher.publish_until(rendezvous.start_time, result.latency));
    result.latency = {};
    const uint64_t initial_retry_count = store->count_events(Counter::kRetries);
    TRY(publisher.publish_until(rendezvous.start_time.load() + duration, result.latency));
    result.retry_count = store->count_events(Counter::kRetries) - initial_retry_count;

    ++rendezvous.finished_count;
    wait_until([&] { return rendezvous.finished_count == host_count; });
    return publisher.check_live_objects();
  }));
  print_results(fmt::format("{}.{}", prefix, host_count), results.get_elements(), naming,
                settings.seconds);
  return {};
}

Result<void> measure_pool(const Settings& settings, const std::string& prefix, Naming naming,
                          uint32_t host_count) {
  const uint64_t size = (settings.is_quick ? 2 : 8) * kGibibyte;
  const std::shared_ptr<Pool> pool =
      TRY(create_scratch_pool(settings, {.size = size,
                                         .max_entries = size / kObjectSize,
                                         .max_hosts = std::max(kMaxHostCount, host_count)}));
  const auto open_store = [&]() -> Result<std::unique_ptr<Store>> {
    return std::make_unique<PoolStore>(TRY(FileSystem::join(pool)));
  };
  return measure_hosts(settings, prefix, open_store, naming, host_count);
}

Result<void> measure_tmpfs(const Settings& settings, uint32_t host_count) {
  const std::filesystem::path path = settings.scratch_directory / "objects";
  std::filesystem::create_directory(path);
  const auto open_store = [&]() -> Result<std::unique_ptr<Store>> {
    CacheDirectory directory;
    TRY(directory.open_root(path, "."));
    return std::make_unique<KernelStore>(std::move(directory));
  };
  TRY(measure_hosts(settings, "publish.tmpfs", open_store, Naming::kNewNames, host_count));
  std::filesystem::remove_all(path);
  return {};
}

}  // namespace

Result<void> measure_publish(const Settings& settings) {
  for (const uint32_t host_count : settings.get_host_counts({1, 32})) {
    TRY(measure_pool(settings, "publish.poolfs", Naming::kNewNames, host_count));
    TRY(measure_tmpfs(settings, host_count));
  }
  return {};
}

Result<void> measure_scaling(const Settings& settings) {
  for (const uint32_t host_count : settings.get_host_counts({1, 8, 16, 32, 48, kMaxHostCount})) {
    TRY(measure_pool(settings, "scaling", Naming::kNewNames, host_count));
  }
  return {};
}

Result<void> measure_race(const Settings& settings) {
  for (const uint32_t host_count : settings.get_host_counts({1, 48})) {
    TRY(measure_pool(settings, "race", Naming::kOneName, host_count));
  }
  return {};
}

}  // namespace poolfs::bench
