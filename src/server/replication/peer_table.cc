#include "server/replication/peer_table.h"

namespace poolfs {

constexpr size_t kMaxPeerCount = 8;

PeerTable::PeerTable(const ReplicaOptions& options) : options_(options) {
  set_configured_address(options.peer_address);
}

void PeerTable::set_configured_address(const std::string& address) {
  configured_address_ = address;
  if (address.empty()) return;
  auto peer = std::ranges::find(peers_, address, &Peer::address);
  if (peer == peers_.end()) peer = peers_.insert(peer, {address});
  std::rotate(peers_.begin(), peer, peer + 1);
}

std::vector<Peer> PeerTable::list_responsive_peers() const {
  std::vector<Peer> peers;
  std::ranges::copy_if(peers_, std::back_inserter(peers), [this](const Peer& peer) {
    return peer.status && peer.silent_tick_count <= options_.get_long_timeout();
  });
  return peers;
}

const Peer* PeerTable::find_process(uint64_t process_id) const {
  const auto peer = std::ranges::find_if(peers_, [&](const Peer& candidate) {
    return candidate.status && candidate.status->process_id == process_id;
  });
  return peer == peers_.end() ? nullptr : &*peer;
}

void PeerTable::add_address(const std::string& address) {
  if (peers_.size() < kMaxPeerCount &&
      std::ranges::find(peers_, address, &Peer::address) == peers_.end()) {
    peers_.push_back({address});
  }
}

void PeerTable::record_request(const std::string& address, uint64_t process_id) {
  if (!address.empty() && find_process(process_id) == nullptr) add_address(address);
}

void PeerTable::record_status(const std::string& address, const ReplicaStatusFields& status) {
  const auto peer = std::ranges::find(peers_, address, &Peer::address);
  if (peer == peers_.end()) return;
  peer->status = status;
  peer->silent_tick_count = 0;
  // A second address of the same process.
  if (find_process(status.process_id) != &*peer) peers_.erase(peer);
}

void PeerTable::record_failure(const std::string& address) {
  const auto peer = std::ranges::find(peers_, address, &Peer::address);
  if (peer != peers_.end()) peer->silent_tick_count = options_.get_long_timeout();
}

void PeerTable::handle_tick(uint64_t partner_id) {
  for (Peer& peer : peers_) {
    ++peer.silent_tick_count;
    if (peer.status && peer.status->record.replica_id == partner_id)
      partner_address_ = peer.address;
  }
  std::erase_if(peers_, [&](const Peer& peer) {
    const bool is_replica = !peer.status || peer.status->role != ReplicaRole::kUnreplicated;
    return (peer.silent_tick_count > options_.get_long_timeout() || !is_replica) &&
           peer.address != configured_address_ && peer.address != partner_address_ &&
           (!peer.status || peer.status->record.replica_id != partner_id);
  });
}

}  // namespace poolfs
