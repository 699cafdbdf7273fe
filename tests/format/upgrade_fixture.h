// The format 1 pools in this directory. `variant` is "" for version1.pool.gz, and "full-data" for
// version1.full-data.pool.gz. journal/core/format-2-fixtures.patch wrote the variants.
#pragma once

#include "damage/buffer_pool.h"
#include "poolfs/admin.h"

namespace poolfs::test {

std::string read_version1_bytes(const std::string& variant = "");
std::shared_ptr<BufferPool> load_version1_pool(const std::string& variant = "");

// Every earlier host is on another machine, and the operator fences it.
Result<UpgradeReport> upgrade_with_fencing(const std::shared_ptr<Pool>& pool, uint64_t seed = 3);

// Expects an exact and clean check, no host, and all that the release of format 1 wrote into the
// manifest, except what ends with its hosts. Joins the pool.
void expect_upgraded_manifest(const std::shared_ptr<Pool>& pool, const std::string& variant = "");

// Calls `observer` after each operation that may change the pool, and in the middle of each write.
// What the observer sees is what a kill at that instruction leaves.
class ObservedPool final : public Pool {
 public:
  ObservedPool(std::shared_ptr<BufferPool> pool, std::function<void()> observer)
      : pool_(std::move(pool)), observer_(std::move(observer)) {}

  const std::string& get_location() const override { return pool_->get_location(); }
  uint64_t get_size() const override { return pool_->get_size(); }
  bool is_remote() const override { return false; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> revoke_incarnation(uint64_t /*incarnation*/) override { return {}; }

 private:
  class Connection;

  const std::shared_ptr<BufferPool> pool_;
  const std::function<void()> observer_;
};

}  // namespace poolfs::test
