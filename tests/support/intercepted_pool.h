#pragma once

#include <functional>

#include "pool/pool.h"

namespace poolfs::test {

// Wraps a mapped pool, and calls `before_batch` in the thread that executes each batch.
class InterceptedPool final : public Pool {
 public:
  using BatchObserver = std::function<void(std::span<const PoolOperation>)>;

  InterceptedPool(std::shared_ptr<Pool> pool, BatchObserver before_batch)
      : pool_(std::move(pool)), before_batch_(std::move(before_batch)) {}
  InterceptedPool(std::shared_ptr<Pool> pool, const std::function<void()>& before_batch)
      : InterceptedPool(std::move(pool),
                        [before_batch](std::span<const PoolOperation>) { before_batch(); }) {}

  // Makes later connections execute each operation as a batch of its own.
  void split_batches() { splits_batches_ = true; }

  const std::string& get_location() const override { return pool_->get_location(); }
  uint64_t get_size() const override { return pool_->get_size(); }
  bool is_remote() const override { return false; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override {
    return std::make_unique<Connection>(pool_->create_connection(incarnation), before_batch_,
                                        splits_batches_);
  }
  Result<void> revoke_incarnation(uint64_t /*incarnation*/) override { return {}; }

 private:
  class Connection final : public PoolConnection {
   public:
    Connection(std::unique_ptr<PoolConnection> connection, BatchObserver before_batch,
               bool splits_batches)
        : connection_(std::move(connection)),
          before_batch_(std::move(before_batch)),
          splits_batches_(splits_batches) {}

    Result<size_t> execute(std::span<PoolOperation> batch,
                           const std::stop_token& stop_token) override {
      if (splits_batches_ && batch.size() > 1) {
        size_t index = 0;
        while (index < batch.size() && TRY(execute(batch.subspan(index, 1), stop_token)) == 1)
          ++index;
        return index;
      }
      before_batch_(batch);
      return connection_->execute(batch, stop_token);
    }
    Result<void> reconnect(const std::stop_token& stop_token) override {
      return connection_->reconnect(stop_token);
    }

   private:
    const std::unique_ptr<PoolConnection> connection_;
    const BatchObserver before_batch_;
    const bool splits_batches_;
  };

  const std::shared_ptr<Pool> pool_;
  const BatchObserver before_batch_;
  bool splits_batches_ = false;
};

}  // namespace poolfs::test
