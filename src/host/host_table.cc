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

Result<std::vector<HostWords>> load_host_table(ReconnectingConnection& connection) {
  std::vector<HostWords> hosts(connection.get_layout().get_geometry().max_hosts);
  auto load = PoolOperation::make_load(connection.get_layout().get_host_word(HostIndex{0}),
                                       {reinterpret_cast<Word*>(hosts.data()), 2 * hosts.size()});
  TRY(load_batch_or_damage(connection, {&load, 1}));
  return hosts;
}

Result<std::vector<Word>> load_heartbeats(ReconnectingConnection& connection) {
  std::vector<Word> heartbeats(connection.get_layout().get_geometry().max_hosts);
  auto load =
      PoolOperation::make_load(connection.get_layout().get_heartbeat(HostIndex{0}), heartbeats);
  TRY(connection.execute_reads({&load, 1}));
  return heartbeats;
}

Result<bool> change_host_state(ReconnectingConnection& connection, HostIndex host,
                               const Word& expected, HostState state) {
  auto record = HostRecord::decode(expected.value);
  record.state = state;
  return swap_word(connection, connection.get_layout().get_host_word(host), expected,
                   record.encode());
}

Result<bool> reset_host_record(ReconnectingConnection& connection, HostIndex host,
                               const Word& expected) {
  return swap_word(connection, connection.get_layout().get_host_word(host), expected,
                   HostRecord{.state = HostState::kDead}.encode());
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
    TRY(can_wait ? connection.revoke_with_retries(incarnation)
                 : pool_context.pool->revoke_incarnation(incarnation));
    TRY(change_host_state(connection, host, word, HostState::kDead));
  }
}

}  // namespace poolfs
