#pragma once

#include "poolfs/open_pool.h"

namespace poolfs {

// Makes a listener's host revoke the token with `name_hash`, and needs no host record. Returns
// false if the pool has no such token. Fails with ETIMEDOUT if no host has answered within
// `timeout`.
Result<bool> request_revocation(const std::shared_ptr<Pool>& pool, uint64_t name_hash,
                                std::chrono::seconds timeout);

}  // namespace poolfs
