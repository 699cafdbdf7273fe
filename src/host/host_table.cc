#include "host/host_table.h"

#include "poolfs/admin.h"
#include "txn/damaged_intents.h"

namespace poolfs {

const char* get_host_state_name(HostState state) {
  static constexpr std::array kNames = {"free", "live", "expired", "fenced", "dead"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "invalid";
}

HostRecord decode_host_record(const Word& word) {
  auto record = HostRecord::decode(word.value);
  if (!is_clean(word) || record.state > HostState::kDead ||
      (record.state == HostState::kFree && word.value != 0) ||
      (record.state == HostState::kFenced && !record.is_remote)) {
    record.state = kInvalidHostState;
  }
  return record;
}

namespace {

// Returns loads of `words_per_host` words at `get_address(host)` for each host of `partitions`.
std::vector<PoolOperation> make_home_loads(const Layout& layout, PartitionSet partitions,
                                           Word* words, size_t words_per_host,
                                           const auto& get_address) {
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : partitions) {
    const uint32_t first_host = layout.get_first_home_host(partition);
    const uint32_t end_host = layout.get_first_home_host(PartitionIndex{to_integer(partition) + 1});
    if (first_host == end_host) continue;
    loads.push_back(PoolOperation::make_load(
        get_address(HostIndex{first_host}),
        {words + first_host * words_per_host, (end_host - first_host) * words_per_host}));
  }
  return loads;
}

Result<bool> swap_host_record(ReconnectingConnection& connection, HostIndex host,
                              const Word& expected, const HostRecord& record) {
  const bool is_swapped = TRY(swap_word(connection, connection.get_layout().get_host_word(host),
                                        expected, record.encode()));
  TRY(copy_host_record(connection, host));
  return is_swapped;
}

}  // namespace

Result<std::vector<HostWords>> load_host_table(ReconnectingConnection& connection) {
  return load_home_hosts(connection, connection.get_layout().get_partitions());
}

Result<std::vector<HostWords>> load_home_hosts(ReconnectingConnection& connection,
                                               PartitionSet partitions) {
  const Layout& layout = connection.get_layout();
  std::vector<HostWords> hosts(layout.get_geometry().max_hosts);
  auto loads = make_home_loads(layout, partitions, reinterpret_cast<Word*>(hosts.data()), 2,
                               [&](HostIndex host) { return layout.get_host_word(host); });
  TRY(load_batch_or_damage(connection, loads));
  return hosts;
}

Result<std::vector<HostWords>> load_partition_hosts(ReconnectingConnection& connection,
                                                    PartitionIndex partition) {
  std::vector<HostWords> hosts(connection.get_layout().get_geometry().max_hosts);
  auto load =
      PoolOperation::make_load(connection.get_layout().get_host_word(HostIndex{0}, partition),
                               {reinterpret_cast<Word*>(hosts.data()), 2 * hosts.size()});
  TRY(load_batch_or_damage(connection, {&load, 1}));
  return hosts;
}

Result<std::vector<Word>> load_heartbeats(ReconnectingConnection& connection) {
  const Layout& layout = connection.get_layout();
  std::vector<Word> heartbeats(layout.get_geometry().max_hosts);
  auto loads = make_home_loads(layout, layout.get_partitions(), heartbeats.data(), 1,
                               [&](HostIndex host) { return layout.get_heartbeat(host); });
  TRY(connection.execute_reads(loads));
  return heartbeats;
}

// The copies are loaded before the record, and each gets a new transaction ID even if its value is
// right. So the CAS of a caller that has loaded an older record fails (R1).
Result<void> copy_host_record(ReconnectingConnection& connection, HostIndex host) {
  const Layout& layout = connection.get_layout();
  PartitionSet partitions =
      layout.get_partitions() - PartitionSet::make(layout.get_home_partition(host));
  while (!partitions.empty()) {
    std::vector<Word> copies(partitions.size());
    std::vector<PoolOperation> batch;
    for (const PartitionIndex partition : partitions) {
      batch.push_back(PoolOperation::make_load(layout.get_host_word(host, partition),
                                               {&copies[batch.size()], 1}));
    }
    TRY(load_batch_or_damage(connection, batch));
    const Word record = TRY(load_word_or_damage(connection, layout.get_host_word(host)));
    const Word desired = make_single_word(connection.get_pool_context().environment, record.value);
    for (size_t index = 0; index < batch.size(); ++index)
      batch[index] = PoolOperation::make_cas(batch[index].offset, copies[index], desired);
    // Raises all high-water marks, so that a member from before a join or a leave is refused.
    connection.add_dependency(layout.get_partitions());
    auto result = connection.execute(batch);
    if (get_retry_reason(result) == RetryReason::kConnectionBroken) continue;
    TRY(std::move(result));
    for (const PoolOperation& swap : batch) {
      if (swap.observed == swap.expected)
        partitions = partitions - PartitionSet::make(layout.get_partition(swap.offset));
    }
  }
  return {};
}

Result<bool> change_host_state(ReconnectingConnection& connection, HostIndex host,
                               const Word& expected, HostState state) {
  auto record = HostRecord::decode(expected.value);
  record.state = state;
  return swap_host_record(connection, host, expected, record);
}

Result<bool> reset_host_record(ReconnectingConnection& connection, HostIndex host,
                               const Word& expected) {
  return swap_host_record(connection, host, expected, {.state = HostState::kDead});
}

Result<bool> declare_dead(ReconnectingConnection& connection, HostIndex host, uint64_t incarnation,
                          bool can_wait) {
  PoolContext& pool_context = connection.get_pool_context();
  while (true) {
    const Word word =
        TRY(load_word_or_damage(connection, connection.get_layout().get_host_word(host)));
    const HostRecord record = decode_host_record(word);
    if (record.state == kInvalidHostState) return false;
    if (record.is_joined_as(incarnation)) {
      // A remote host becomes `fenced` first. Its last batch may still be in the network, so it is
      // not `dead` until the server has revoked its connections (R10).
      TRY(change_host_state(connection, host, word,
                            record.is_remote ? HostState::kFenced : HostState::kDead));
      continue;
    }
    pool_context.environment.remove_liveness_evidence(incarnation);
    if (record.incarnation != incarnation || record.state != HostState::kFenced) return true;
    if (!connection.is_remote()) return false;
    TRY(copy_host_record(connection, host));  // Whoever has fenced it may not have finished that.
    TRY(can_wait ? connection.revoke_with_retries(incarnation)
                 : pool_context.pool->revoke_incarnation(incarnation));
    TRY(change_host_state(connection, host, word, HostState::kDead));
  }
}

}  // namespace poolfs
