// Proves that a host is gone because its machine has booted again.
//
// Each incarnation leaves a file on the local disk with the firmware's UUID and the boot ID. The
// same UUID with another boot ID is the proof. Neither half would do alone: a cloned disk has the
// file, and some boards share a UUID. The machine ID is not used, since clones share it.
#pragma once

#include <cstdint>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

// The caller keeps the descriptor open while the incarnation may store to the pool. Fails unless
// the firmware has a UUID, which only root can read, and /var/lib is writable.
Result<FileDescriptor> write_boot_record(uint64_t incarnation);
bool has_rebooted_since(uint64_t incarnation);
void remove_boot_record(uint64_t incarnation);

}  // namespace poolfs
