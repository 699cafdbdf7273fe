#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

// Returns a clean word that `address` has held, without a batch: the current one of a mapped pool,
// or the cached word of a remote host. Only for decisions that a stale value cannot make unsafe.
inline std::optional<Word> find_recent_word(const ReconnectingConnection& connection,
                                            PoolOffset address) {
  if (connection.is_remote())
    return connection.get_pool_context().metadata_cache->words.find(address);
  Word word;
  const PoolMemory* memory = connection.get_memory();
  if (memory == nullptr || !memory->try_load(address, word) || !is_clean(word)) return std::nullopt;
  return word;
}

}  // namespace poolfs
