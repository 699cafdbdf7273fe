#include "host/worker/worker_check.h"

#include "alloc/reservation_check.h"
#include "host/worker/removal_log.h"
#include "host/worker/worker_ownership.h"

namespace poolfs {

Result<void> check_usage_and_removal_log(ReconnectingConnection& connection, WorkerIndex worker) {
  const Layout& layout = connection.get_layout();
  const uint64_t capacity = layout.get_geometry().removal_log_capacity;
  Word removal_log_word;
  PerHeap<Word> usage_words;
  std::vector<Word> entry_words(2 * capacity);
  std::array loads = {
      PoolOperation::make_load(layout.get_removal_log_word(worker), {&removal_log_word, 1}),
      PoolOperation::make_load(layout.get_usage_word(worker, Heap{}), usage_words.values),
      PoolOperation::make_load(layout.get_removal_log_entry(worker, 0), entry_words)};
  TRY(load_batch(connection, loads));
  // Another worker may be releasing these entries. That only advances the tail and leaves the entry
  // words unchanged, so the check stays valid.
  const RemovalLogState removal_log = TRY(decode_removal_log_state(layout, removal_log_word.value));
  for (uint64_t position = removal_log.get_tail(); position < removal_log.head; ++position) {
    const uint64_t value = entry_words[2 * (position % capacity)].value;
    if ((value & kHasRecord) == 0 || !RecordReference(value).locate(layout)) {
      return make_error(EIO, "removal log entry {} of worker {} has the invalid value {:#x}",
                        position, static_cast<uint32_t>(worker), value);
    }
  }
  return {};
}

Result<void> check_host_record(ReconnectingConnection& connection, HostIndex host) {
  const Layout& layout = connection.get_layout();
  TRY(load_word(connection, layout.get_host_word(host)));
  TRY(load_word(connection, layout.get_hazard_count_word(host)));
  for (uint32_t index = 0; index < layout.get_geometry().workers_per_host; ++index) {
    const WorkerIndex worker = layout.get_worker(host, index);
    std::vector<Word> words(kReservationSlotCount);
    TRY(load_words(connection, layout.get_reservation_word(worker, 0), words));
    Word status;
    auto load = PoolOperation::make_load(layout.get_status_word(worker), {&status, 1});
    TRY(connection.execute_reads({&load, 1}));
    TRY(check_reservation(
        connection, words,
        make_transaction_id(worker, get_transaction_sequence(get_transaction_id(status)))));
    TRY(check_usage_and_removal_log(connection, worker));
    TRY(check_owner_word(connection, worker));
  }
  return {};
}

}  // namespace poolfs
