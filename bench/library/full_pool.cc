// Counts the round trips of remote hosts' writes while one host keeps the data heap full.
#include <fcntl.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <random>

#include "harness.h"
#include "observed_pool.h"
#include "server/memory_server.h"

namespace poolfs::bench {
namespace {

constexpr uint32_t kHostCount = 8;
constexpr uint32_t kPublisherCount = 3 * kHostCount;
constexpr uint64_t kNameCount = 2000;
constexpr size_t kMaxObjectSize = 56'000;
constexpr size_t kAppendSize = 64 << 10;
constexpr int kRefusalsPerTruncation = 20;
constexpr std::chrono::microseconds kRoundTripTime{2500};
constexpr std::chrono::milliseconds kPublishInterval{80};

thread_local uint64_t round_trip_count = 0;

std::span<const std::byte> get_content(size_t size) {
  static const std::vector<std::byte> kContent(kAppendSize);
  return std::span(kContent).first(size);
}

// Returns false for ENOSPC.
template <typename Value>
Result<bool> check_accepted(const Result<Value>& result) {
  if (!result && result.error().code != ENOSPC) return tl::make_unexpected(result.error());
  return result.has_value();
}

Result<void> fill_pool(const std::shared_ptr<Pool>& pool) {
  const auto host = TRY(FileSystem::join(pool));
  for (uint64_t number = 0; number < kNameCount; ++number) {
    TRY(publish_file(*host, kRootInode, "temporary", std::to_string(number),
                     get_content(kMaxObjectSize / 2)));
  }
  File file = TRY(host->open_at(get_caller(), kRootInode, "large", O_WRONLY | O_CREAT, 0644));
  while (TRY(check_accepted(file.append(get_caller(), get_content(kAppendSize))))) {
  }
  return {};
}

// Takes whatever becomes free. Truncating now and then keeps the publishers' objects allocated.
Result<void> run_appender(FileSystem& host, Clock::time_point end_time) {
  File file = TRY(host.open_at(get_caller(), kRootInode, "appended", O_WRONLY | O_CREAT, 0644));
  for (int refusal_count = 0; Clock::now() < end_time;) {
    if (TRY(check_accepted(file.append(get_caller(), get_content(kAppendSize))))) continue;
    if (++refusal_count % kRefusalsPerTruncation == 0) {
      TRY(file.set_attributes(get_caller(), {.size = 0}));
    }
  }
  return {};
}

Result<void> run_publisher(FileSystem& host, const std::string& temporary_name,
                           Clock::time_point end_time,
                           const std::function<void(bool is_accepted)>& record_write) {
  std::mt19937_64 random(std::random_device{}());
  for (; Clock::now() < end_time; std::this_thread::sleep_for(kPublishInterval)) {
    File file =
        TRY(host.open_at(get_caller(), kRootInode, temporary_name, O_WRONLY | O_CREAT, 0644));
    round_trip_count = 0;
    const bool is_accepted = TRY(
        check_accepted(file.write(get_caller(), 0, get_content(1 + random() % kMaxObjectSize))));
    record_write(is_accepted);
    TRY(is_accepted ? host.rename(get_caller(), kRootInode, temporary_name, kRootInode,
                                  std::to_string(random() % kNameCount))
                    : host.unlink(get_caller(), kRootInode, temporary_name));
  }
  return {};
}

}  // namespace

Result<void> measure_full_pool(const Settings& settings) {
  const auto memory = TRY(create_scratch_pool(settings, {.size = kGibibyte, .max_hosts = 12}));
  TRY(fill_pool(memory));
  const auto server = TRY(MemoryServer::start(memory, {.listen_address = "127.0.0.1:0"}));
  const auto pool = std::make_shared<ObservedPool>(TRY(open_pool(server->get_url())), [](auto) {
    ++round_trip_count;
    std::this_thread::sleep_for(kRoundTripTime);
  });
  std::vector<std::unique_ptr<FileSystem>> hosts(kHostCount);
  for (auto& host : hosts) host = TRY(FileSystem::join(pool));

  std::mutex mutex;
  std::map<std::string_view, std::vector<uint64_t>> counts_by_outcome;
  const auto record_write = [&](bool is_accepted) {
    const std::scoped_lock lock(mutex);
    counts_by_outcome[is_accepted ? "full.accepted" : "full.refused"].push_back(round_trip_count);
  };
  const auto end_time = Clock::now() + duration_cast<Clock::duration>(
                                           std::chrono::duration<double>(settings.seconds));
  TRY(run_threads(kPublisherCount + 1, [&](uint32_t index) {
    FileSystem& host = *hosts[index % kHostCount];
    if (index == kPublisherCount) return run_appender(host, end_time);
    return run_publisher(host, fmt::format("{}.tmp", index), end_time, record_write);
  }));
  for (auto& [outcome, counts] : counts_by_outcome) {
    std::ranges::sort(counts);
    print_figure(outcome, "writes", static_cast<double>(counts.size()));
    for (const size_t percent : {50, 99, 100}) {
      print_figure(outcome, fmt::format("p{}_round_trips", percent),
                   static_cast<double>(counts[(counts.size() - 1) * percent / 100]));
    }
  }
  return {};
}

}  // namespace poolfs::bench
