#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "common/traffic_meter.h"
#include "pool/pool.h"
#include "pool/remote/server_connector.h"

namespace poolfs {

// A pool behind a memory server. The PoolConnections of one incarnation share their sockets
// (socket_pool.h) and, under congestion, their requests (batch_coalescer.h). They must not outlive
// the pool.
class RemotePool final : public Pool {
 public:
  // Fails at once if the server is unreachable or has another token. Later outages are waited for.
  static Result<std::shared_ptr<RemotePool>> open_url(const std::string& url,
                                                      const RemotePoolOptions& options = {});
  // The same with the `key` of options.token_file, which may be a pipe that can be read only once.
  static Result<std::shared_ptr<RemotePool>> open_url(const std::string& url, const TokenKey& key,
                                                      const RemotePoolOptions& options);

  RemotePool(std::string url, const TokenKey& key, const RemotePoolOptions& options)
      : connector_(std::move(url), key, options), fixed_incarnation_(options.fixed_incarnation) {}

  // Connects, and keeps that socket for the connections of incarnation 0 until a host creates its
  // first one. Otherwise each step of opening and joining a pool would need a handshake.
  Result<void> hold_socket();

  // For a partition's member, before any connection: a batch beyond get_size() is then valid if the
  // size word at `address` allows it.
  void set_size_word(PoolOffset address) { growth_.size_word_address = address; }

  const std::string& get_location() const override { return connector_.get_url(); }
  uint64_t get_size() const override { return connector_.get_pool_size(); }
  bool is_remote() const override { return true; }
  HistoryPoint get_latest_point() const override { return connector_.get_latest_point(); }
  std::vector<ServerStatus> get_server_statuses() override { return {connector_.get_status()}; }
  std::vector<TrafficMeter*> list_member_meters() override { return {&meter_}; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> revoke_incarnation(uint64_t incarnation) override;
  Result<void> revoke_with_retries(uint64_t incarnation,
                                   const std::stop_token& stop_token) override;

 private:
  class Connection;
  struct Transport;

  struct Growth {
    std::optional<PoolOffset> size_word_address;
    std::atomic<uint64_t> size = 0;  // From that word.
  };

  ServerConnector connector_;
  const uint64_t fixed_incarnation_;
  std::atomic<uint64_t> fixed_epoch_ = 0;  // Of the first connection of `fixed_incarnation_`.
  Growth growth_;
  TrafficMeter meter_{/*shard_count=*/2};
  std::mutex mutex_;
  std::map<uint64_t, std::weak_ptr<Transport>> transports_;  // By incarnation.
  std::shared_ptr<Transport> held_transport_;
};

}  // namespace poolfs
