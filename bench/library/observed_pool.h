#pragma once

#include <functional>

#include "pool/pool.h"

namespace poolfs::bench {

// Calls an observer before each batch, on the thread that executes it.
class ObservedPool final : public Pool {
 public:
  using Observer = std::function<void(std::span<const PoolOperation> batch)>;

  ObservedPool(std::shared_ptr<Pool> pool, Observer observer)
      : pool_(std::move(pool)), observer_(std::move(observer)) {}

  const std::string& get_location() const override { return pool_->get_location(); }
  uint64_t get_size() const override { return pool_->get_size(); }
  bool is_remote() const override { return pool_->is_remote(); }
  Result<void> revoke_incarnation(uint64_t incarnation) override {
    return pool_->revoke_incarnation(incarnation);
  }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override {
    return std::make_unique<Connection>(observer_, pool_->create_connection(incarnation));
  }

 private:
  class Connection final : public PoolConnection {
   public:
    Connection(const Observer& observer, std::unique_ptr<PoolConnection> connection)
        : observer_(observer), connection_(std::move(connection)) {}

    Result<size_t> execute(std::span<PoolOperation> batch, const std::stop_token& token) override {
      observer_(batch);
      return connection_->execute(batch, token);
    }
    Result<void> reconnect(const std::stop_token& token) override {
      return connection_->reconnect(token);
    }

   private:
    const Observer& observer_;
    std::unique_ptr<PoolConnection> connection_;
  };

  std::shared_ptr<Pool> pool_;
  Observer observer_;
};

}  // namespace poolfs::bench
