#include "host/worker/worker_check.h"

#include "alloc/reservation_check.h"
#include "host/worker/removal_log.h"
#include "host/worker/worker_ownership.h"

namespace poolfs {

Result<void> check_usage_and_ring(Channel& channel, WorkerIndex worker) {
  const Layout& layout = channel.get_layout();
  const uint64_t capacity = layout.get_geometry().ring_capacity;
  Word ring_word;
  PerHeap<Word> usage_words;
  std::vector<Word> entry_words(2 * capacity);
  std::array loads = {
      PoolOperation::make_load(layout.get_ring_word(worker), {&ring_word, 1}),
      PoolOperation::make_load(layout.get_usage_word(worker, Heap{}), usage_words.values),
      PoolOperation::make_load(layout.get_ring_entry(worker, 0), entry_words)};
  TRY(load_batch(channel, loads));
  // Another worker may be releasing these entries. That only advances the tail and leaves the entry
  // words unchanged, so the check stays valid.
  const RingState ring = TRY(decode_ring_state(layout, ring_word.value));
  for (uint64_t position = ring.get_tail(); position < ring.head; ++position) {
    const uint64_t value = entry_words[2 * (position % capacity)].value;
    if ((value & kHasRecord) == 0 || !RecordReference(value).locate(layout)) {
      return make_error(EIO, "retire ring entry {} of worker {} has the invalid value {:#x}",
                        position, static_cast<uint32_t>(worker), value);
    }
  }
  return {};
}

Result<void> check_host_record(Channel& channel, HostIndex host) {
  const Layout& layout = channel.get_layout();
  TRY(load_word(channel, layout.get_host_word(host)));
  TRY(load_word(channel, layout.get_hazard_count_word(host)));
  for (uint32_t index = 0; index < layout.get_geometry().workers_per_host; ++index) {
    const WorkerIndex worker = layout.get_worker(host, index);
    std::vector<Word> words(kReservationSlotCount);
    TRY(load_words(channel, layout.get_reservation_word(worker, 0), words));
    Word status;
    auto load = PoolOperation::make_load(layout.get_status_word(worker), {&status, 1});
    TRY(channel.execute_reads({&load, 1}));
    TRY(check_reservation(channel, words,
                          make_stamp(worker, get_stamp_sequence(get_stamp(status)))));
    TRY(check_usage_and_ring(channel, worker));
    TRY(check_owner_word(channel, worker));
  }
  return {};
}

}  // namespace poolfs
