#pragma once

#include "txn/connection/reconnecting_connection.h"

namespace poolfs {

// Returns a clean word that `address` has held, without a batch: the current one of a mapped pool,
// or the hint of a remote host. Only for decisions that a stale value cannot make unsafe.
inline std::optional<Word> find_recent_word(const Channel& channel, PoolOffset address) {
  if (channel.is_remote()) return channel.get_attachment().hints->words.find(address);
  Word word;
  const PoolMemory* memory = channel.get_memory();
  if (memory == nullptr || !memory->try_load(address, word) || !is_clean(word)) return std::nullopt;
  return word;
}

}  // namespace poolfs
