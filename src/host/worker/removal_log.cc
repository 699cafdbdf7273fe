#include "host/worker/removal_log.h"

#include "txn/damaged_intents.h"
#include "txn/worker_words.h"

namespace poolfs {
namespace {

constexpr uint64_t kMaxReleasedPerTransaction = 128;
constexpr uint64_t kPrefetchedEntryCount = 4;

Result<RingState> load_ring_state(Transaction& txn, WorkerIndex owner) {
  return decode_ring_state(txn.get_layout(), TRY(txn.load(txn.get_layout().get_ring_word(owner))));
}

Result<void> free_oldest_record(Worker& worker, WorkerIndex owner, RingState& ring) {
  const PoolOffset entry = worker.txn.get_layout().get_ring_entry(owner, ring.get_tail());
  --ring.count;
  return worker.allocator->free_record(RecordReference(TRY(worker.txn.load(entry))));
}

}  // namespace

Result<RingState> decode_ring_state(const Layout& layout, uint64_t value) {
  const auto ring = RingState::decode(value);
  if (ring.count > layout.get_geometry().ring_capacity || ring.count > ring.head) {
    return make_error(EIO, "a retire ring has {} entries before position {}", ring.count,
                      ring.head);
  }
  return ring;
}

Result<void> prefetch_ring(Transaction& txn) {
  if (!txn.get_channel().is_remote()) return {};
  const WorkerIndex owner = get_stamp_worker(txn.get_stamp());
  const uint64_t head = TRY(load_ring_state(txn, owner)).head;
  for (uint64_t position = head; position < head + kPrefetchedEntryCount; ++position) {
    txn.prefetch(txn.get_layout().get_ring_entry(owner, position), 2);
  }
  return {};
}

Result<void> retire_record(Worker& worker, RecordReference record, InodeNumber directory,
                           LaneVersion death) {
  Transaction& txn = worker.txn;
  const Layout& layout = txn.get_layout();
  const WorkerIndex owner = get_stamp_worker(txn.get_stamp());
  RingState ring = TRY(load_ring_state(txn, owner));
  if (ring.count == layout.get_geometry().ring_capacity) {
    worker.channel.add_count(Counter::kRingWraps);
    TRY(free_oldest_record(worker, owner, ring));
  }
  const PoolOffset entry = layout.get_ring_entry(owner, ring.head);
  const uint64_t tag = RetiredRecord::compute_tag(directory);
  TRY(txn.store(entry, kHasRecord | tag << RecordReference::kBitCount | record.get_value()));
  TRY(txn.store(entry + kWordSize, death.value));
  return txn.store(layout.get_ring_word(owner), RingState{ring.head + 1, ring.count + 1}.encode());
}

Result<uint64_t> release_ring(Worker& worker, WorkerIndex owner) {
  Transaction& txn = worker.txn;
  const Layout& layout = txn.get_layout();
  uint64_t total_count = 0;
  // The bound ends the loop even if `owner` keeps appending.
  while (total_count < layout.get_geometry().ring_capacity) {
    const uint64_t count = TRY(worker.allocator->run([&]() -> Result<uint64_t> {
      txn.refresh(layout.get_ring_word(owner));
      RingState ring = TRY(load_ring_state(txn, owner));
      const uint64_t released_count = std::min(ring.count, kMaxReleasedPerTransaction);
      for (uint64_t index = 0; index < released_count; ++index) {
        txn.refresh(layout.get_ring_entry(owner, ring.get_tail() + index));
      }
      for (uint64_t index = 0; index < released_count; ++index) {
        TRY(free_oldest_record(worker, owner, ring));
      }
      if (released_count > 0) TRY(txn.store(layout.get_ring_word(owner), ring.encode()));
      return released_count;
    }));
    total_count += count;
    if (count < kMaxReleasedPerTransaction) break;
  }
  return total_count;
}

Result<std::vector<RingState>> load_ring_states(Channel& channel) {
  const Layout& layout = channel.get_layout();
  std::vector<Word> words(layout.get_worker_count());
  auto loads =
      make_worker_loads(words, [&](WorkerIndex worker) { return layout.get_ring_word(worker); });
  TRY(load_batch_or_damage(channel, loads));
  std::vector<RingState> rings;
  rings.reserve(words.size());
  for (const Word& word : words) {
    rings.push_back(
        decode_ring_state(layout, is_clean(word) ? word.value : 0).value_or(RingState{}));
  }
  return rings;
}

Result<std::vector<RetiredRecord>> load_retired_records(Channel& channel,
                                                        std::span<const RingState> old_rings,
                                                        std::span<const RingState> rings) {
  const Layout& layout = channel.get_layout();
  const uint64_t capacity = layout.get_geometry().ring_capacity;
  size_t total_count = 0;
  for (size_t worker = 0; worker < rings.size(); ++worker)
    total_count += rings[worker].head - old_rings[worker].head;
  std::vector<RetiredRecord> records(total_count);
  auto* output = reinterpret_cast<Word*>(records.data());
  std::vector<PoolOperation> loads;
  for (uint32_t worker = 0; worker < rings.size(); ++worker) {
    for (uint64_t position = old_rings[worker].head; position < rings[worker].head;) {
      const uint64_t count =
          std::min(rings[worker].head - position, capacity - position % capacity);
      loads.push_back(PoolOperation::make_load(layout.get_ring_entry(WorkerIndex{worker}, position),
                                               {output, 2 * count}));
      output += 2 * count;
      position += count;
    }
  }
  TRY(load_batch(channel, loads));
  return records;
}

}  // namespace poolfs
