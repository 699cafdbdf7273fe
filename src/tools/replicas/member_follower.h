// Keeps the addresses of another member's replicas current, by polling them. Thread-safe.
#pragma once

#include <mutex>
#include <thread>

#include "pool/pool_url.h"
#include "pool/protocol/handshake.h"

namespace poolfs {

class MemberFollower {
 public:
  // Does nothing if `addresses` is empty.
  MemberFollower(MemberAddresses addresses, const TokenKey& key);

  MemberAddresses get_addresses();

 private:
  void update_addresses(const TokenKey& key);

  std::mutex mutex_;
  MemberAddresses addresses_;
  std::jthread poller_;
};

}  // namespace poolfs
