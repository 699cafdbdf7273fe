#pragma once

#include "alloc/allocator.h"

namespace poolfs {

// Runs one transaction at a time. A worker without an index owns nothing in the pool and only
// reads.
struct alignas(kCacheLineSize) Worker {
  // State of a higher layer that must end with the worker.
  struct Extension {
    virtual ~Extension() = default;
  };

  Worker(PoolContext& pool_context, std::optional<WorkerIndex> index)
      : connection(pool_context),
        txn(connection, index),
        allocator(index ? std::make_unique<Allocator>(txn) : nullptr) {}

  ReconnectingConnection connection;
  Transaction txn;
  std::unique_ptr<Allocator> allocator;
  std::unique_ptr<Extension> extension;
};

}  // namespace poolfs
