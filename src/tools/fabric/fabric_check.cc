#include "tools/fabric/fabric_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <thread>

namespace poolfs {
namespace {

using Clock = std::chrono::steady_clock;

// The header is the first word of the pool. Its value is the magic number, and its tag holds the
// number of expected hosts above the number of arrivals plus departures.
constexpr PoolOffset kHeaderOffset{0};
constexpr uint64_t kMagic = 0x6261'6673'666C'6F70;  // "polfsfab"
constexpr unsigned kHostCountShift = 32;
// Two words for each host, whose tag becomes 1 when it has stored the value.
constexpr PoolOffset kIncrementCountsOffset{4096};
constexpr PoolOffset kViolationCountsOffset =
    kIncrementCountsOffset + kMaxFabricHosts * sizeof(Word);
static_assert(kViolationCountsOffset + kMaxFabricHosts * sizeof(Word) <= kProbeAreaStart);

constexpr uint64_t kScratchSize = to_integer(kProbeAreaEnd);
constexpr uint64_t kMaxSampleCount = 1024;
constexpr uint64_t kSampleSize = 4096;
constexpr std::chrono::milliseconds kPollInterval{1};

uint32_t get_expected_count(Word header) {
  return static_cast<uint32_t>(header.tag >> kHostCountShift);
}
uint32_t get_event_count(Word header) { return static_cast<uint32_t>(header.tag); }

// One host's use of the scratch area.
class ScratchPool {
 public:
  static Result<ScratchPool> open(Pool& pool) {
    if (pool.get_size() < kScratchSize) {
      return make_error(EINVAL, "{}: the check needs {} bytes, but the pool has {}",
                        pool.get_location(), kScratchSize, pool.get_size());
    }
    ScratchPool scratch(pool);
    TRY(scratch.connection_->reconnect({}));
    return scratch;
  }

  PoolConnection& get_connection() { return *connection_; }
  Result<Word> load_header() { return load_single_word(*connection_, kHeaderOffset); }

  // Only zeros are ever overwritten. The samples beyond them recognize data that starts later.
  Result<void> require_no_data() {
    bool is_empty = TRY(is_zero(kHeaderOffset + sizeof(Word), kScratchSize - sizeof(Word)));
    const uint64_t stride = std::max(kSampleSize, pool_.get_size() / kMaxSampleCount);
    for (uint64_t end = pool_.get_size(); is_empty && end >= kScratchSize + kSampleSize;
         end -= std::min(end, stride)) {
      is_empty = TRY(is_zero(PoolOffset{end - kSampleSize}, kSampleSize));
    }
    const Word header = TRY(load_header());
    if (is_empty && (header == Word{} || header.value == kMagic)) return {};
    if (header.value == kMagic) return make_busy_error();
    return make_error(
        EEXIST,
        "{}: the pool holds a file system or other data; the check needs a zero-filled "
        "scratch pool",
        pool_.get_location());
  }

  // Returns this host's index once all hosts have arrived.
  Result<uint32_t> join_hosts(const FabricCheckOptions& options) {
    const Word empty_header{.value = kMagic,
                            .tag = uint64_t{options.host_count} << kHostCountShift};
    TRY(swap_single_word(*connection_, kHeaderOffset, {}, empty_header));
    const Word header = TRY(load_header());
    if (get_expected_count(header) != options.host_count) return make_busy_error();
    const uint32_t host_index = TRY(count_event(options.host_count));
    spdlog::info("joined as host {} of {}; waiting for the others", host_index, options.host_count);
    TRY(wait_for_hosts(options,
                       [&]() -> Result<uint32_t> { return get_event_count(TRY(load_header())); }));
    return host_index;
  }

  // Stores this host's `value`, and returns the sum over all hosts.
  Result<uint64_t> exchange_values(PoolOffset offset, uint32_t host_index, uint64_t value,
                                   const FabricCheckOptions& options) {
    TRY(execute_single(*connection_, PoolOperation::make_store(offset + host_index * sizeof(Word),
                                                               {.value = value, .tag = 1})));
    std::vector<Word> words(options.host_count);
    TRY(wait_for_hosts(options, [&]() -> Result<uint32_t> {
      TRY(execute_single(*connection_, PoolOperation::make_load(offset, words)));
      return std::ranges::count(words, 1, &Word::tag);
    }));
    uint64_t sum = 0;
    for (const Word& word : words) sum += word.value;
    return sum;
  }

  Result<void> leave_hosts(uint32_t host_count) {
    if (TRY(count_event(2 * host_count)) + 1 < 2 * host_count) return {};
    return clear_area();
  }

  // The header goes last, so that an interruption leaves the area recognizable.
  Result<void> clear_area() {
    const std::vector<std::byte> zeros(kScratchSize - sizeof(Word));
    TRY(execute_single(*connection_,
                       PoolOperation::make_write(kHeaderOffset + sizeof(Word), zeros)));
    return execute_single(*connection_, PoolOperation::make_store(kHeaderOffset, {}));
  }

 private:
  explicit ScratchPool(Pool& pool) : pool_(pool), connection_(pool.create_connection(0)) {}

  Result<bool> is_zero(PoolOffset offset, uint64_t size) {
    std::vector<std::byte> bytes(size);
    TRY(execute_single(*connection_, PoolOperation::make_read(offset, bytes)));
    return std::ranges::count(bytes, std::byte{0}) == std::ssize(bytes);
  }

  // Returns the previous event count, which must be below `limit`.
  Result<uint32_t> count_event(uint32_t limit) {
    while (true) {
      const Word header = TRY(load_header());
      if (header.value != kMagic || get_event_count(header) >= limit) return make_busy_error();
      if (TRY(swap_single_word(*connection_, kHeaderOffset, header, {kMagic, header.tag + 1}))) {
        return get_event_count(header);
      }
    }
  }

  Result<void> wait_for_hosts(const FabricCheckOptions& options,
                              const std::function<Result<uint32_t>()>& count_hosts) {
    const Clock::time_point deadline = Clock::now() + options.timeout;
    while (true) {
      const uint32_t count = TRY(count_hosts());
      if (count >= options.host_count) return {};
      if (Clock::now() >= deadline) {
        return make_error(
            ETIMEDOUT,
            "{}: only {} of {} hosts are visible; if all are running, the fabric is not "
            "coherent. Run with --reset before the next check",
            pool_.get_location(), count, options.host_count);
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  tl::unexpected<Error> make_busy_error() const {
    return make_error(
        EBUSY,
        "{}: another check is running, was interrupted or has another --hosts; stop it "
        "on all hosts and run with --reset",
        pool_.get_location());
  }

  Pool& pool_;
  std::unique_ptr<PoolConnection> connection_;
};

}  // namespace

Result<FabricReport> check_fabric(Pool& pool, const FabricCheckOptions& options) {
  ScratchPool scratch = TRY(ScratchPool::open(pool));
  TRY(scratch.require_no_data());
  const uint32_t host_index = TRY(scratch.join_hosts(options));

  FabricProbes probes(scratch.get_connection(), host_index, options.host_count);
  const Clock::time_point end_time = Clock::now() + options.duration;
  do {
    TRY(probes.run_round());
  } while (Clock::now() < end_time);
  TRY(probes.check_totals(TRY(scratch.exchange_values(
      kIncrementCountsOffset, host_index, probes.get_report().increment_count, options))));

  FabricReport report = probes.get_report();
  const uint64_t violation_count = TRY(scratch.exchange_values(kViolationCountsOffset, host_index,
                                                               report.violations.size(), options));
  if (violation_count > report.violations.size()) {
    report.violations.push_back(
        fmt::format("other hosts found {} violations", violation_count - report.violations.size()));
  }
  TRY(scratch.leave_hosts(options.host_count));
  return report;
}

Result<void> reset_fabric_check(Pool& pool) {
  ScratchPool scratch = TRY(ScratchPool::open(pool));
  return TRY(scratch.load_header()).value == kMagic ? scratch.clear_area()
                                                    : scratch.require_no_data();
}

}  // namespace poolfs
