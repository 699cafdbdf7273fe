#pragma once

#include "frontend/cache/admission_queue.h"
#include "fs/cache_store/cache_store.h"

namespace poolfs {

// A request for one path, from a client that a front end has admitted.
struct CacheRequest {
  const CacheStore& store;
  Caller caller;
  ObjectPath path;
  AdmissionQueue& queue;  // Each access to the pool needs one of its slots.
  PublishCondition condition;
};

}  // namespace poolfs
