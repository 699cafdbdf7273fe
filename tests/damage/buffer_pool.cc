#include "damage/buffer_pool.h"

#include <algorithm>

#include "pool/mapped/pool_memory.h"

namespace poolfs::test {
namespace {

class BufferConnection final : public PoolConnection {
 public:
  explicit BufferConnection(BufferPool& pool) : pool_(pool) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& /*stop_token*/) override {
    return pool_.execute(batch);
  }
  Result<void> reconnect(const std::stop_token& /*stop_token*/) override { return {}; }

 private:
  BufferPool& pool_;
};

}  // namespace

std::unique_ptr<PoolConnection> BufferPool::create_connection(uint64_t /*incarnation*/) {
  return std::make_unique<BufferConnection>(*this);
}

Result<size_t> BufferPool::execute(std::span<PoolOperation> batch) {
  if (batch_observer_) batch_observer_(batch);
  const PoolMemory memory(get_bytes(), false);
  if (!observer_) return memory.execute(batch);
  // The commit CAS is the last one that is required.
  const auto commit =
      std::ranges::find(batch.rbegin(), batch.rend(), true, &PoolOperation::is_required);
  const size_t prefix_size = batch.rend() - commit;
  if (prefix_size == 0) return memory.execute(batch);
  const size_t failed_index = TRY(memory.execute(batch.first(prefix_size)));
  if (failed_index < prefix_size) return failed_index;
  std::exchange(observer_, nullptr)();
  return prefix_size + TRY(memory.execute(batch.subspan(prefix_size)));
}

}  // namespace poolfs::test
