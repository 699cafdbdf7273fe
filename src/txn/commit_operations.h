// The operations of the protocol in txn/protocol.h. A `batch` is a vector of operations or a
// BatchExecutor.
#pragma once

#include <algorithm>

#include "format/words.h"

namespace poolfs {

inline Word make_write_intent(const DescriptorEntry& entry, TransactionId transaction_id) {
  return make_word(entry.expected.value, transaction_id, WordState::kPending);
}

// The word that an entry's address holds from its first CAS until the cleanup.
inline Word make_interim_word(std::span<const DescriptorEntry> entries,
                              const DescriptorEntry& entry, TransactionId transaction_id) {
  return &entry == &entries.back()
             ? make_word(entry.new_value, transaction_id, WordState::kCommitted)
             : make_write_intent(entry, transaction_id);
}

// The entries that are in the partition of `entry`, which is one of them.
inline std::span<const DescriptorEntry> find_segment(const Layout& layout,
                                                     std::span<const DescriptorEntry> entries,
                                                     const DescriptorEntry& entry) {
  if (!layout.is_partitioned()) return entries;
  return std::ranges::equal_range(
      entries, layout.get_partition(entry.address), {},
      [&](const DescriptorEntry& other) { return layout.get_partition(other.address); });
}

// The area of the transaction's worker that describes `segment`.
inline WorkerIndex get_segment_area(const Layout& layout, TransactionId transaction_id,
                                    std::span<const DescriptorEntry> segment) {
  return layout.get_worker_area(get_transaction_worker(transaction_id),
                                layout.get_partition(segment.front().address));
}

inline PartitionSet find_written_partitions(const Layout& layout,
                                            std::span<const DescriptorEntry> entries) {
  PartitionSet partitions;
  while (!entries.empty()) {
    partitions.insert(layout.get_partition(entries.front().address));
    entries = entries.subspan(find_segment(layout, entries, entries.front()).size());
  }
  return partitions;
}

// Appends the writes that follow the store of a status word. `partitions` are those of all entries.
void append_descriptor_writes(auto& batch, const Layout& layout, TransactionId transaction_id,
                              std::span<const DescriptorEntry> segment, PartitionSet partitions) {
  const WorkerIndex area = get_segment_area(layout, transaction_id, segment);
  if (partitions.size() > 1) {
    batch.push_back(
        PoolOperation::make_store(layout.get_partition_set_word(area),
                                  make_word(partitions.bits, transaction_id, WordState::kClean)));
  }
  batch.push_back(PoolOperation::make_write(layout.get_descriptor(area), std::as_bytes(segment)));
}

// Appends the CASes that give `part` of a committed transaction's `entries` their new values.
void append_new_values(auto& batch, TransactionId transaction_id,
                       std::span<const DescriptorEntry> entries,
                       std::span<const DescriptorEntry> part) {
  for (const DescriptorEntry& entry : part) {
    batch.push_back(
        PoolOperation::make_cas(entry.address, make_interim_word(entries, entry, transaction_id),
                                make_word(entry.new_value, transaction_id, WordState::kClean)));
  }
}

// Appends the CASes that follow the commit in the partition of the primary.
void append_cleanup_operations(auto& batch, const Layout& layout, TransactionId transaction_id,
                               std::span<const DescriptorEntry> entries) {
  const auto segment = find_segment(layout, entries, entries.back());
  batch.push_back(PoolOperation::make_cas(
      layout.get_status_word(get_segment_area(layout, transaction_id, segment)),
      make_word(segment.size(), transaction_id, WordState::kClean),
      make_word(segment.size() | kStatusDone, transaction_id, WordState::kClean)));
  append_new_values(batch, transaction_id, entries, segment);
}

// Appends the CASes that take a transaction from its entry `first_index` to the end of that entry's
// segment, if no word differs from its expected value. In the last segment they include the
// cleanup. Returns the index after the segment.
size_t append_commit_operations(auto& batch, const Layout& layout, TransactionId transaction_id,
                                std::span<const DescriptorEntry> entries, size_t first_index) {
  const auto segment = find_segment(layout, entries.subspan(first_index), entries[first_index]);
  for (const DescriptorEntry& entry : segment) {
    batch.push_back(PoolOperation::make_cas(
        entry.address, entry.expected, make_interim_word(entries, entry, transaction_id), true));
  }
  const size_t end_index = first_index + segment.size();
  if (end_index == entries.size())
    append_cleanup_operations(batch, layout, transaction_id, entries);
  return end_index;
}

}  // namespace poolfs
