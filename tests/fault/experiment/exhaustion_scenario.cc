#include <fmt/format.h>

#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "checker/fault_index.h"
#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

using namespace std::chrono_literals;

// A capacity that mkfs takes, and its value when it is the one to run out.
struct Limit {
  const char* resource;
  const char* option;
  int base_count;
  int count_per_host;
};

constexpr std::array<Limit, 4> kLimits = {{{"table_slots", "--max-entries", 4000, 0},
                                           {"records", "--records", 4000, 200},
                                           {"word_lines", "--word-lines", 2000, 100},
                                           {"listing_pages", "--listing-pages", 100, 8}}};
constexpr int kAmpleFactor = 20;
constexpr int kMaxFillerCount = 16;
constexpr uint32_t kMinSize = 8;
constexpr const char* kDataHeap = "data_blocks";
// Faults continue after the duration until the coverage is complete. Each kind has a probability of
// at least 1/6, so this many miss one in fewer than 1 of 10^7 runs.
constexpr int kMaxExtraFaultCount = 100;

// Throws unless `resource` has the highest utilization. Returns that utilization in percent.
uint64_t require_fullest_resource(const TestCluster& cluster, const std::string& resource) {
  const nlohmann::json status =
      nlohmann::json::parse(run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}));
  std::pair<std::string, uint64_t> fullest;
  for (const auto& [name, usage] : status.at("space").items()) {
    const uint64_t percent =
        100 * usage.at("used").get<uint64_t>() / usage.at("capacity").get<uint64_t>();
    if (percent >= fullest.second) fullest = {name, percent};
  }
  require_coverage(fullest.first == resource,
                   fmt::format("{} is fullest, at {}%", fullest.first, fullest.second));
  return fullest.second;
}

// Occupies the pool with reserved keys of its own.
class Filler {
 public:
  Filler(Experiment& experiment, int host, uint32_t max_size)
      : writer_(experiment.open_session(host)),
        reader_(experiment.open_session(host + 1)),
        next_key_(writer_.get_parameters().key_count + host),
        max_size_(max_size) {}

  void fill_pool() {
    while (publish_key(max_size_)) {
    }
  }

  // Takes whatever becomes free, so that the workload's calls are refused too.
  void keep_pool_full() {
    const auto end_time = std::chrono::steady_clock::now() + 500ms;
    for (uint32_t size = max_size_; std::chrono::steady_clock::now() < end_time;) {
      if (!publish_key(size)) size = std::max(size / 16 * 8, kMinSize);
    }
  }

  // Frees the space of one largest object. Without this turnover, fillers that keep the pool full
  // would come to own every block, and no other write would succeed.
  void release_space() {
    for (uint32_t freed_size = 0; freed_size < max_size_ && !keys_.empty() && reader_.connect();) {
      freed_size += std::max(keys_.front().size, kDataBlockSize);
      evict_oldest_key();
    }
  }

  void evict_keys() {
    for (size_t count = keys_.size() / 4; count > 0; --count) evict_oldest_key();
  }

  void fetch_keys() {
    reader_.reconnect();
    for (const PublishedKey& entry : keys_) reader_.fetch_key(entry.key);
  }

 private:
  struct PublishedKey {
    uint32_t key;
    uint32_t size;
  };

  void evict_oldest_key() {
    reader_.fetch_key(keys_.front().key);
    if (!is_disconnection(reader_.evict_key(keys_.front().key))) keys_.pop_front();
  }

  bool publish_key(uint32_t size) {
    if (!writer_.connect() || !reader_.connect()) {
      std::this_thread::sleep_for(20ms);  // One of the two hosts is dead.
      return false;
    }
    const uint32_t key = std::exchange(next_key_, next_key_ + kMaxFillerCount);
    if (writer_.publish_key(key, size, EventKind::kRename) != 0) {
      reader_.fetch_key(key);
      return false;
    }
    keys_.push_back({key, size});
    return true;
  }

  Session writer_;
  Session reader_;
  uint32_t next_key_;
  uint32_t max_size_;
  std::deque<PublishedKey> keys_;
};

// Fillers on consecutive hosts, which run each step in parallel.
class FillerGroup {
 public:
  FillerGroup(Experiment& experiment, const std::string& resource) {
    const int filler_count = std::min(experiment.get_options().host_count - 1, kMaxFillerCount);
    for (int host = 0; host < filler_count; ++host) {
      fillers_.emplace_back(experiment, host, resource == kDataHeap ? kMaxObjectSize : kMinSize);
    }
  }

  void run_step(const std::function<void(Filler&)>& step) {
    run_in_parallel(static_cast<int>(fillers_.size()),
                    [&](int index) { step(fillers_.at(index)); });
  }

 private:
  std::deque<Filler> fillers_;
};

// Fills the pool and frees a quarter of it, in a loop, so the workload crosses the limit both ways.
std::string exhaust_resource(Experiment& experiment, const std::string& resource) {
  FillerGroup fillers(experiment, resource);
  size_t cycle_count = 0;
  uint64_t max_percent = 0;
  do {
    fillers.run_step(&Filler::fill_pool);
    fillers.run_step(&Filler::keep_pool_full);
    max_percent =
        std::max(max_percent, require_fullest_resource(experiment.get_cluster(), resource));
    fillers.run_step(&Filler::evict_keys);
    ++cycle_count;
  } while (experiment.has_time_left());
  fillers.run_step(&Filler::fetch_keys);
  return fmt::format("{} ran out {} times, at up to {}% use", resource, cycle_count, max_percent);
}

// The numbers of finished host faults during which a survivor's call was refused.
struct FaultCoverage {
  size_t kill_count = 0;
  size_t short_pause_count = 0;
  size_t long_pause_count = 0;  // Beyond the lease.

  bool is_complete() const {
    return kill_count > 0 && short_pause_count > 0 && long_pause_count > 0;
  }
};

FaultCoverage measure_fault_coverage(const Experiment& experiment) {
  const History history = load_history(experiment.get_options().history_directory);
  const FaultIndex faults(history);
  std::vector<Event> refusals;
  std::ranges::copy_if(history.events, std::back_inserter(refusals),
                       [&](const Event& event) { return faults.is_survivor_refusal(event); });
  FaultCoverage coverage;
  for (const Event* fault : faults.get_faults()) {
    const auto is_during_fault = [&](const Event& call) {
      return call.invoke_time > fault->get_progress_begin() &&
             call.return_time < fault->return_time;
    };
    // Only a fault with a progress interval records a time at which the host had stopped.
    if (!fault->has_progress_interval() || std::ranges::none_of(refusals, is_during_fault))
      continue;
    if (fault->kind == EventKind::kKill) {
      ++coverage.kill_count;
    } else if (fault->return_time - fault->get_progress_end() <
               kRandomFaultLeaseSeconds * kSecond) {
      ++coverage.short_pause_count;
    } else {
      ++coverage.long_pause_count;
    }
  }
  return coverage;
}

// The fillers' hosts have faults too, often inside a refused write. Two faults stop at most four of
// the five or more fillers, so the heap stays full.
std::string inject_faults_on_full_pool(Experiment& experiment) {
  FillerGroup fillers(experiment, kDataHeap);
  fillers.run_step(&Filler::fill_pool);
  experiment.restart_timer();
  std::atomic<int> extra_fault_count = 0;
  const std::shared_future<void> injection = std::async(std::launch::async, [&] {
    inject_random_faults(experiment, [&] {
      return experiment.has_time_left() || (!measure_fault_coverage(experiment).is_complete() &&
                                            ++extra_fault_count <= kMaxExtraFaultCount);
    });
  });
  fillers.run_step([&](Filler& filler) {
    while (injection.wait_for(0s) != std::future_status::ready) {
      filler.release_space();
      filler.keep_pool_full();
    }
  });
  injection.get();
  const uint64_t percent = require_fullest_resource(experiment.get_cluster(), kDataHeap);
  fillers.run_step(&Filler::fetch_keys);

  const FaultCoverage coverage = measure_fault_coverage(experiment);
  std::string text = fmt::format(
      "survivors were refused during {} kills, {} short pauses and {} pauses beyond the lease; {} "
      "at {}% use",
      coverage.kill_count, coverage.short_pause_count, coverage.long_pause_count, kDataHeap,
      percent);
  require_coverage(coverage.is_complete(), text);
  return text;
}

Setup make_exhaustion_setup(const ExperimentOptions& options, const std::string& resource) {
  Setup setup{.parameters = {.allows_exhaustion = true}};
  for (const Limit& limit : kLimits) {
    const int count = limit.base_count + limit.count_per_host * options.host_count;
    setup.mkfs_arguments.push_back(fmt::format(
        "{}={}", limit.option, limit.resource == resource ? count : kAmpleFactor * count));
  }
  return setup;
}

}  // namespace

Scenario make_exhaustion_scenario(const ExperimentOptions& options, const std::string& resource) {
  return {make_exhaustion_setup(options, resource),
          [=](Experiment& experiment) { return exhaust_resource(experiment, resource); }};
}

Scenario make_full_pool_faults_scenario(const ExperimentOptions& options) {
  Setup setup{.parameters = {.allows_exhaustion = true}};
  setup.parameters.lease_seconds = kRandomFaultLeaseSeconds;
  // The fillers' files shrink towards one block each, and a file takes two entries.
  setup.mkfs_arguments = {fmt::format("--max-entries={}", 3 * options.pool_size / kDataBlockSize)};
  return {setup, inject_faults_on_full_pool};
}

}  // namespace poolfs::fault
