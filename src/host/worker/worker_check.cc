#include "host/worker/worker_check.h"

#include "alloc/reservation_check.h"
#include "host/worker/removal_log.h"
#include "host/worker/worker_ownership.h"

namespace poolfs {
namespace {

struct WorkerWords {
  Word removal_log;
  PerHeap<Word> usage;
  std::vector<Word> log_entries;
};

std::array<PoolOperation, 3> make_loads(const Layout& layout, WorkerIndex worker,
                                        WorkerWords& words) {
  words.log_entries.resize(size_t{2} * layout.get_geometry().removal_log_capacity);
  return {PoolOperation::make_load(layout.get_removal_log_word(worker), {&words.removal_log, 1}),
          PoolOperation::make_load(layout.get_usage_word(worker, Heap{}), words.usage.values),
          PoolOperation::make_load(layout.get_removal_log_entry(worker, 0), words.log_entries)};
}

Result<void> check_removal_log(const Layout& layout, WorkerIndex worker, const WorkerWords& words) {
  const uint64_t capacity = layout.get_geometry().removal_log_capacity;
  // Another worker may be releasing these entries. That only advances the tail and leaves the entry
  // words unchanged, so the check stays valid.
  const RemovalLogState removal_log =
      TRY(decode_removal_log_state(layout, words.removal_log.value));
  for (uint64_t position = removal_log.get_tail(); position < removal_log.head; ++position) {
    const uint64_t value = words.log_entries[2 * (position % capacity)].value;
    if ((value & kHasRecord) == 0 || !RecordReference(value).locate(layout)) {
      return make_corruption_error("removal log entry {} of worker {} has the invalid value {:#x}",
                                   position, static_cast<uint32_t>(worker), value);
    }
  }
  return {};
}

}  // namespace

Result<void> check_usage_and_removal_log(ReconnectingConnection& connection, WorkerIndex worker) {
  WorkerWords words;
  auto loads = make_loads(connection.get_layout(), worker, words);
  TRY(load_batch(connection, loads));
  return check_removal_log(connection.get_layout(), worker, words);
}

namespace {

Result<void> check_host_areas(ReconnectingConnection& connection, HostIndex host,
                              PartitionIndex partition) {
  const Layout& layout = connection.get_layout();
  struct WorkerState {
    WorkerWords words;
    std::array<Word, kReservationSlotCount> reservation;
    Word status;
  };
  std::vector<WorkerState> states(layout.get_geometry().workers_per_host);
  std::vector<WorkerIndex> workers;
  Word host_word;
  Word hazard_count;
  std::vector loads = {
      PoolOperation::make_load(layout.get_host_word(host, partition), {&host_word, 1}),
      PoolOperation::make_load(layout.get_hazard_count_word(host, partition), {&hazard_count, 1})};
  std::vector<PoolOperation> status_loads;
  for (WorkerState& state : states) {
    const WorkerIndex worker = layout.get_worker_area(
        workers.emplace_back(layout.get_worker(host, workers.size())), partition);
    std::ranges::copy(make_loads(layout, worker, state.words), std::back_inserter(loads));
    loads.push_back(
        PoolOperation::make_load(layout.get_reservation_word(worker, 0), state.reservation));
    status_loads.push_back(
        PoolOperation::make_load(layout.get_status_word(worker), {&state.status, 1}));
  }
  TRY(load_batch(connection, loads));
  // A status word must not be older than its reservation, so it is loaded afterwards.
  TRY(connection.execute_reads(status_loads));
  for (size_t index = 0; index < workers.size(); ++index) {
    const WorkerState& state = states[index];
    const uint64_t sequence = get_transaction_sequence(get_transaction_id(state.status));
    TRY(check_reservation(connection, state.reservation,
                          make_transaction_id(workers[index], sequence)));
    TRY(check_removal_log(layout, layout.get_worker_area(workers[index], partition), state.words));
  }
  if (partition != layout.get_home_partition(host)) return {};
  for (const OwnerWord& word : TRY(load_owner_words(connection, workers))) {
    if (!word.is_unowned()) TRY(check_owner_word(connection, word.worker));
  }
  return {};
}

}  // namespace

Result<void> check_host_record(ReconnectingConnection& connection, HostIndex host) {
  for (const PartitionIndex partition : connection.get_layout().get_partitions())
    TRY(check_host_areas(connection, host, partition));
  return {};
}

}  // namespace poolfs
