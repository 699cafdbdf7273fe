#include "host/host.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "format/clock_words.h"
#include "host/block_transfer_record.h"
#include "host/pool_features.h"
#include "host/pool_level.h"
#include "host/record_wait.h"
#include "txn/damaged_intents.h"

namespace poolfs {
namespace {

constexpr uint32_t kMinHazardCount = 16;
// A join that loses this many records of one copy of the table loads the table again.
constexpr int kMaxClaimsPerLoad = 8;

// Declares dead every fenced host, and every host whose process on this machine is gone. Returns
// the host table after that.
Result<std::vector<HostWords>> declare_gone_hosts(ReconnectingConnection& connection) {
  Environment& environment = connection.get_pool_context().environment;
  auto hosts = TRY(load_host_table(connection));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFenced ||
        (record.is_joined() && environment.probe_liveness(record.incarnation) == Liveness::kGone)) {
      TRY(declare_dead(connection, HostIndex{index}, record.incarnation));
      hosts[index].record_word = TRY(
          load_word_or_damage(connection, connection.get_layout().get_host_word(HostIndex{index})));
    }
  }
  return hosts;
}

// Refuses to join beside an older host. Version 1.0 caches names that this host renames without
// waiting, version 1.1 commits without path guards, and version 1.2 ignores mount marks.
Result<void> check_host_versions(ReconnectingConnection& connection,
                                 std::span<const HostWords> hosts) {
  const auto older_host = std::ranges::find_if(hosts, [](const HostWords& words) {
    const HostRecord record = words.get_record();
    return record.is_joined() && is_legacy_incarnation(record.incarnation);
  });
  // No older host joins once the feature bits are set, so its record is then a damaged one.
  if (older_host == hosts.end() || TRY(has_host_features(connection))) return {};
  return make_error(EBUSY,
                    "{}: host {} runs an older version of poolfs, which cannot share a pool with "
                    "this one; unmount it, or if it is gone, run `poolfs fence --powered-off`",
                    connection.get_pool_context().pool->get_location(), older_host - hosts.begin());
}

// Prefers a dead record, whose space is otherwise unavailable. `random` selects one of that state,
// and 0 the first.
std::optional<HostIndex> select_record(std::span<const HostWords> hosts,
                                       const std::vector<bool>& is_excluded, uint64_t random) {
  std::vector<HostIndex> candidates;
  for (const HostState state : {HostState::kDead, HostState::kFree}) {
    for (uint32_t index = 0; index < hosts.size(); ++index) {
      if (hosts[index].get_record().state == state && !is_excluded[index])
        candidates.push_back(HostIndex{index});
    }
    if (!candidates.empty()) return candidates[random % candidates.size()];
  }
  return std::nullopt;
}

// Returns false if another process was first.
Result<bool> take_record(ReconnectingConnection& connection, HostIndex index, const Word& expected,
                         const HostRecord& record) {
  const PoolOffset address = connection.get_layout().get_host_word(index);
  TRY(swap_word(connection, address, expected, record.encode()));
  if (!HostRecord::decode(TRY(load_word(connection, address)).value)
           .is_joined_as(record.incarnation))
    return false;
  if (const Result<void> support = confirm_level(connection, get_highest_level()); !support) {
    // A host of the active level recovers the record.
    if (support.error().code == EPROTONOSUPPORT)
      TRY(declare_dead(connection, index, record.incarnation));
    return tl::make_unexpected(support.error());
  }
  TRY(copy_host_record(connection, index));
  return true;
}

void log_damaged_record(const ReconnectingConnection& connection, HostIndex index,
                        std::string_view cause) {
  spdlog::warn("{}: skipping the damaged host record {}: {}; `poolfs fsck` lists all damage",
               connection.get_pool_context().pool->get_location(), static_cast<uint32_t>(index),
               cause);
}

}  // namespace

Host::Host(const ReconnectingConnection& connection, HostIndex index, uint64_t incarnation,
           std::unique_ptr<LivenessLock> liveness_lock)
    : index_(index),
      liveness_lock_(std::move(liveness_lock)),
      pool_context_(connection.get_pool_context(), index, incarnation),
      monitor_connection_(pool_context_),
      workers_(pool_context_, index) {}

Result<std::unique_ptr<Host>> Host::claim(ReconnectingConnection& connection, HostIndex index,
                                          const Word& word, std::string_view description) {
  Environment& environment = connection.get_pool_context().environment;
  const uint64_t incarnation = make_incarnation(environment.generate_random(), get_highest_level());
  // Lock the state file before claiming the record. After a crash at any later point, other
  // processes find the file unlocked, which proves that the record's owner is gone.
  auto liveness_lock = TRY(environment.acquire_liveness_lock(incarnation));
  const HostRecord record{HostState::kLive, connection.is_remote(), incarnation};
  // Disable interrupts. A CAS whose wait was interrupted could still run, and leave a live record
  // without a process.
  const std::stop_token* stop_token = connection.exchange_stop_token(nullptr);
  const Result<bool> is_claimed = take_record(connection, index, word, record);
  connection.exchange_stop_token(stop_token);
  if (!TRY(is_claimed)) {
    environment.remove_liveness_evidence(incarnation);
    return nullptr;
  }
  auto host = std::make_unique<Host>(connection, index, incarnation, std::move(liveness_lock));
  auto heartbeat =
      PoolOperation::make_store(connection.get_layout().get_heartbeat(index),
                                Heartbeat{.wall_time = environment.get_wall_time()}.encode(0));
  TRY(host->monitor_connection_.execute_private_writes({&heartbeat, 1}));
  if (const auto damage = TRY(host->workers_.take_over_writers(
          host->monitor_connection_, HostRecord::decode(word.value).state == HostState::kDead))) {
    log_damaged_record(connection, index, describe_error(*damage));
    TRY(host->leave());
    return make_error(EUCLEAN);
  }
  TRY(host->clear_hazards());
  TRY(host->write_info(host->monitor_connection_, description));
  return host;
}

Result<std::unique_ptr<Host>> Host::join(ReconnectingConnection& connection) {
  std::vector<bool> is_damaged(connection.get_layout().get_geometry().max_hosts);
  std::optional<RecordWait> record_wait;
  // Hosts that join one after another get the indices 0, 1, 2. Those that join at once would all
  // compete for the same record, so a host that has lost one continues at random.
  // The index selects the home partition, so hosts of a partitioned pool start at random.
  bool is_random = connection.get_layout().is_partitioned();
  while (true) {
    TRY(connection.verify_pool_identity());
    const auto hosts = TRY(declare_gone_hosts(connection));
    // Check again after loading the records. A later mkfs gives them new transaction IDs, so the
    // CAS in claim() cannot succeed in another pool.
    TRY(connection.verify_pool_identity());
    TRY(check_host_versions(connection, hosts));
    if (TRY(enable_features(connection, kHostFeatures))) continue;
    for (uint32_t index = 0; index < hosts.size(); ++index) {
      if (hosts[index].get_record().state != kInvalidHostState || is_damaged[index]) continue;
      is_damaged[index] = true;
      log_damaged_record(connection, HostIndex{index},
                         "its state is invalid, and `poolfs fence --powered-off` resets it");
    }
    if (!select_record(hosts, is_damaged, 0)) {
      if (!record_wait) record_wait.emplace(connection);
      if (TRY(record_wait->wait_for_record())) continue;
      const auto damaged_count = std::ranges::count(is_damaged, true);
      return make_error(
          EUSERS,
          "{}: all {} host records are in use{}; run `poolfs fence POOL HOST --powered-off` for "
          "each host in `poolfs status` that is gone, or make a pool with a higher --max-hosts",
          connection.get_pool_context().pool->get_location(), hosts.size(),
          damaged_count == 0 ? "" : fmt::format(" or damaged ({})", damaged_count));
    }
    std::vector<bool> is_excluded = is_damaged;
    for (int count = 0; count < kMaxClaimsPerLoad; ++count) {
      const auto index =
          select_record(hosts, is_excluded, is_random ? connection.generate_random() : 0);
      if (!index) break;
      const HostWords& words = hosts[static_cast<uint32_t>(*index)];
      auto host = claim(connection, *index, words.record_word, "");
      // Like any recovery, this makes the evictor count what the dead host has not reported.
      if (host && *host && words.get_record().state == HostState::kDead)
        (*host)->monitor_connection_.add_count(Counter::kRecoveredHosts);
      if (host ? *host != nullptr : host.error().code != EUCLEAN) return host;
      is_excluded[static_cast<uint32_t>(*index)] = true;
      if (host) is_random = true;
      if (!host) is_damaged[static_cast<uint32_t>(*index)] = true;
    }
  }
}

Result<bool> Host::recover(ReconnectingConnection& connection, HostIndex index,
                           const BlockTransferHandler& complete_block_transfer) {
  const Word word = TRY(load_word(connection, connection.get_layout().get_host_word(index)));
  if (HostRecord::decode(word.value).state != HostState::kDead) return false;
  if (!complete_block_transfer && TRY(load_block_transfer_record(connection, index))) return false;
  auto claimed_host = claim(connection, index, word, "recovering a dead host");
  if (!claimed_host && claimed_host.error().code == EUCLEAN) return true;
  if (claimed_host && *claimed_host == nullptr) return false;
  Result<void> result = claimed_host.and_then([&](const auto& host) -> Result<void> {
    if (complete_block_transfer) TRY(complete_block_transfer(*host));
    return host->leave();
  });
  // The fence has hit the temporary incarnation, and its successor continues the recovery. If
  // kFenced reached the caller, that would join again and abandon its own live record.
  if (get_retry_reason(result) == RetryReason::kFenced) return false;
  TRY(std::move(result));
  return true;
}

// Zeroes the hazard slots below the count, and then the count. That order keeps every slot beyond
// the count 0, even after a crash.
Result<void> Host::clear_hazards() {
  const Layout& layout = pool_context_.layout;
  std::vector<Word> counts(layout.get_partition_count());
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : layout.get_partitions()) {
    loads.push_back(PoolOperation::make_load(layout.get_hazard_count_word(index_, partition),
                                             {&counts[to_integer(partition)], 1}));
  }
  const auto is_cleared = [](const Word& count) { return count.value == 0 && is_clean(count); };
  while (true) {
    TRY(load_batch_or_damage(monitor_connection_, loads));
    if (std::ranges::all_of(counts, is_cleared)) return {};
    for (const PartitionIndex partition : layout.get_partitions()) {
      const Word& count = counts[to_integer(partition)];
      if (is_cleared(count)) continue;
      const std::vector<InodeNumber> zeros(
          std::min<uint64_t>(count.value, layout.get_geometry().hazard_slots_per_host));
      auto write = PoolOperation::make_write(layout.get_hazard_slot(index_, 0, partition),
                                             std::as_bytes(std::span(zeros)));
      if (!zeros.empty()) TRY(monitor_connection_.execute_private_writes({&write, 1}));
      TRY(swap_word(monitor_connection_, layout.get_hazard_count_word(index_, partition), count,
                    0));
    }
  }
}

Result<void> Host::raise_hazard_count(ReconnectingConnection& connection, PartitionIndex partition,
                                      uint32_t slot) {
  const Layout& layout = pool_context_.layout;
  std::atomic<uint32_t>& known_count = hazard_counts_[to_integer(partition)];
  while (known_count <= slot) {
    const PoolOffset address = layout.get_hazard_count_word(index_, partition);
    const Word count = TRY(load_word(connection, address));
    if (count.value > slot) {
      known_count = static_cast<uint32_t>(std::min<uint64_t>(count.value, UINT32_MAX));
      break;
    }
    TRY(swap_word(connection, address, count,
                  std::min(std::max(std::bit_ceil(slot + 1), kMinHazardCount),
                           layout.get_geometry().hazard_slots_per_host)));
  }
  return {};
}

Result<void> Host::write_info(ReconnectingConnection& connection, std::string_view description) {
  HostInfo info{.incarnation = pool_context_.incarnation, .pid = static_cast<uint32_t>(getpid())};
  name_.copy(info.host_name.data(), info.host_name.size() - 1);
  description.copy(info.description.data(), info.description.size() - 1);
  auto write =
      PoolOperation::make_write(pool_context_.layout.get_host_info(index_), get_bytes(info));
  return connection.execute_private_writes({&write, 1});
}

Result<void> Host::expire_own_record() {
  while (true) {
    const Word word =
        TRY(load_word(monitor_connection_, pool_context_.layout.get_host_word(index_)));
    if (!pool_context_.confirm_membership(word)) return request_retry(RetryReason::kFenced);
    if (TRY(change_host_state(monitor_connection_, index_, word, HostState::kExpired))) return {};
  }
}

Result<void> Host::leave() {
  TRY(workers_.release_writers());
  monitor_connection_.exchange_stop_token(nullptr);
  TRY(clear_hazards());
  const PoolOffset address = pool_context_.layout.get_host_word(index_);
  // Once the record is free, this incarnation can no longer update its copies.
  Result<void> result =
      pool_context_.layout.is_partitioned() ? expire_own_record() : Result<void>();
  while (result) {
    result = [&]() -> Result<void> {
      const Word word = TRY(load_word(monitor_connection_, address));
      if (!pool_context_.confirm_membership(word)) return request_retry(RetryReason::kFenced);
      TRY(swap_word(monitor_connection_, address, word, 0));
      return {};
    }();
  }
  // The loop ends with kFenced once the record is no longer this incarnation's, whether its own CAS
  // or a fence has caused that.
  return get_retry_reason(result) == RetryReason::kFenced ? Result<void>() : result;
}

uint64_t Host::get_counter(Counter counter) const {
  return monitor_connection_.get_count(counter) + workers_.get_counter(counter);
}

}  // namespace poolfs
