// Raises the active level of a pool while hosts join.
//
// Invariant: no host uses a pool whose active level exceeds its highest level. An activation stores
// its proposal in the level word, loads the host records, and then swaps that word. A host claims
// its record, loads the level word, and withdraws a proposal that it does not support. So either
// the activation sees the record, or its CAS fails, or the host sees the new level.
#pragma once

#include "format/level_word.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

// Returns an incarnation that names `highest_level`, and takes its other bits from `random_bits`.
uint64_t make_incarnation(uint64_t random_bits, uint32_t highest_level);
uint32_t get_incarnation_level(uint64_t incarnation);
// True for an incarnation of the versions up to 1.2.
bool is_legacy_incarnation(uint64_t incarnation);

Result<uint32_t> load_active_level(ReconnectingConnection& connection);

// A host calls this after it has claimed its record, and before it uses anything else. Fails with
// EPROTONOSUPPORT if the active level exceeds `highest_level`.
Result<void> confirm_level(ReconnectingConnection& connection, uint32_t highest_level);

// Raises the active level to at least `level`. Fails with EBUSY, and names a host, unless every
// host that can still store supports `level`.
Result<void> raise_active_level(ReconnectingConnection& connection, uint32_t level);

}  // namespace poolfs
