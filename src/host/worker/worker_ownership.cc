#include "host/worker/worker_ownership.h"

#include "txn/protocol.h"

namespace poolfs {
namespace {

Result<OwnerWord> load_owner_word(ReconnectingConnection& connection, WorkerIndex worker) {
  return TRY(load_owner_words(connection, {&worker, 1})).front();
}

uint64_t encode_own_record(const ReconnectingConnection& connection) {
  return OwnerWord::encode(connection.get_pool_context().host.value_or(HostIndex{}));
}

}  // namespace

std::optional<HostIndex> OwnerWord::get_owner(const Layout& layout) const {
  const uint32_t host = static_cast<uint32_t>(word.value) - 1;
  if (host >= layout.get_geometry().max_hosts || word.value != encode(HostIndex{host})) {
    return std::nullopt;
  }
  return HostIndex{host};
}

bool is_lendable(const Layout& layout, WorkerIndex worker) {
  const uint32_t count_per_host = layout.get_geometry().workers_per_host;
  return static_cast<uint32_t>(worker) % count_per_host >= divide_up(count_per_host, 4);
}

// Owner words change only by a single CAS, never in a transaction, so the loads need no helping.
Result<std::vector<OwnerWord>> load_owner_words(ReconnectingConnection& connection,
                                                std::span<const WorkerIndex> workers) {
  const Layout& layout = connection.get_layout();
  std::vector<OwnerWord> words(workers.size());
  std::vector<PoolOperation> loads;
  for (size_t index = 0; index < workers.size(); ++index) {
    const WorkerIndex worker = words[index].worker = workers[index];
    if (is_lendable(layout, worker)) {
      loads.push_back(
          PoolOperation::make_load(layout.get_owner_word(worker), {&words[index].word, 1}));
    } else {
      words[index].word.value = OwnerWord::encode(get_home_record(layout, worker));
    }
  }
  TRY(connection.execute_reads(loads));
  return words;
}

Result<std::vector<OwnerWord>> load_all_owner_words(ReconnectingConnection& connection) {
  std::vector<WorkerIndex> workers(connection.get_layout().get_worker_count());
  for (uint32_t index = 0; index < workers.size(); ++index) workers[index] = WorkerIndex{index};
  return load_owner_words(connection, workers);
}

Result<bool> acquire_ownership(ReconnectingConnection& connection, const OwnerWord& unowned_word) {
  const WorkerIndex worker = unowned_word.worker;
  const uint64_t value = encode_own_record(connection);
  // swap_word() also returns false if the connection broke after the CAS ran, so load the word
  // again.
  return TRY(swap_word(connection, connection.get_layout().get_owner_word(worker),
                       unowned_word.word, value)) ||
         TRY(load_owner_word(connection, worker)).word.value == value;
}

Result<void> release_ownership(ReconnectingConnection& connection, WorkerIndex worker) {
  if (!is_lendable(connection.get_layout(), worker)) return {};
  while (true) {
    const Word word = TRY(load_owner_word(connection, worker)).word;
    if (word.value != encode_own_record(connection) ||
        TRY(swap_word(connection, connection.get_layout().get_owner_word(worker), word, 0))) {
      return {};
    }
  }
}

Result<void> check_owner_word(ReconnectingConnection& connection, WorkerIndex worker) {
  const Layout& layout = connection.get_layout();
  if (!is_lendable(layout, worker)) return {};
  const OwnerWord word = TRY(load_owner_word(connection, worker));
  if (word.is_unowned()) return {};
  // A free host record is no damage if its host has released the worker and left since `word` was
  // loaded. The owner word has then changed.
  if (const std::optional<HostIndex> owner = word.get_owner(layout);
      owner && (TRY(load_word(connection, layout.get_host_word(*owner))).value != 0 ||
                TRY(load_owner_word(connection, worker)).word != word.word)) {
    return {};
  }
  return make_corruption_error(
      "the owner word of worker {} is {:#x} with tag {:#x}, which names no host",
      static_cast<uint32_t>(worker), word.word.value, word.word.tag);
}

}  // namespace poolfs
