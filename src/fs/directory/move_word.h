// The directory move word counts the renames of directories. Each partition has it with the same
// value, so that a mount needs no fixed partition to learn of them. R2 relies on that of partition
// 0.
#pragma once

#include "txn/transaction.h"

namespace poolfs {

inline PoolOffset get_move_word(const Layout& layout, PartitionIndex partition) {
  return layout.get_global_word(0, partition);
}

// Changes with each rename of a directory. The transaction IDs of the partitions' words can differ.
inline uint64_t get_rename_version(const Layout& layout, const Word& move_word) {
  return layout.is_partitioned() ? move_word.value : move_word.tag;
}

inline Result<void> count_directory_move(Transaction& txn) {
  const Layout& layout = txn.get_layout();
  for (const PartitionIndex partition : layout.get_partitions()) {
    if (layout.is_partitioned()) txn.refresh(get_move_word(layout, partition));
  }
  for (const PartitionIndex partition : layout.get_partitions()) {
    const PoolOffset move_word = get_move_word(layout, partition);
    TRY(txn.store(move_word, TRY(txn.load(move_word)) + 1));
  }
  return {};
}

}  // namespace poolfs
