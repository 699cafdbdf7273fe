// Which host record may use which worker of the pool.
//
// 1. The first quarter of a record's workers always belong to it, so a host that joins never waits
//    for a borrower (P3). The others are lendable: each belongs to the record in its owner word.
// 2. An owner word changes only from 0 to a record and back, by a CAS of that record's incarnation.
//    Before the CAS to 0, the worker's transaction is resolved and its space returned.
// 3. The word names a record, and no incarnation. So the next owner of a dead record inherits all
//    workers into which its predecessor could store, and recovers them like its own (R7, R10).
#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

struct OwnerWord {
  WorkerIndex worker{};
  Word word;

  // The value is {~(host + 1): 32, host + 1: 32}. With the complement, a flipped bit cannot turn it
  // into 0 or another host's value, which would give the worker a second user.
  static uint64_t encode(HostIndex host) {
    const uint32_t number = static_cast<uint32_t>(host) + 1;
    return uint64_t{~number} << 32 | number;
  }
  bool is_unowned() const { return word.value == 0 && is_clean(word); }
  // Returns nothing for an unowned or damaged word.
  std::optional<HostIndex> get_owner(const Layout& layout) const;
};

// The record that has `worker` among its own.
inline HostIndex get_home_record(const Layout& layout, WorkerIndex worker) {
  return HostIndex{static_cast<uint32_t>(worker) / layout.get_geometry().workers_per_host};
}
bool is_lendable(const Layout& layout, WorkerIndex worker);

// A worker that is not lendable gets a word that names its home record.
Result<std::vector<OwnerWord>> load_owner_words(ReconnectingConnection& connection,
                                                std::span<const WorkerIndex> workers);
Result<std::vector<OwnerWord>> load_all_owner_words(ReconnectingConnection& connection);

// These two act for the host of `connection`. After a failure the CAS may still run, until the same
// connection has reconnected.
// Returns false if another host was first.
Result<bool> acquire_ownership(ReconnectingConnection& connection, const OwnerWord& unowned_word);
// Does nothing unless the host owns `worker`.
Result<void> release_ownership(ReconnectingConnection& connection, WorkerIndex worker);

// Fails with EIO if the word is invalid, or names a free record.
Result<void> check_owner_word(ReconnectingConnection& connection, WorkerIndex worker);

}  // namespace poolfs
