#include "pool/partitioned/partitioned_pool.h"

#include <algorithm>

#include "pool/partitioned/partitioned_batch.h"

namespace poolfs {
namespace {

class PartitionedPool final : public Pool {
 public:
  PartitionedPool(std::string location, const PartitionMap& map,
                  std::vector<std::shared_ptr<Pool>> members)
      : location_(std::move(location)), map_(map), members_(std::move(members)) {}

  const std::string& get_location() const override { return location_; }
  uint64_t get_size() const override { return map_.get_pool_size(); }
  bool is_remote() const override { return members_.front()->is_remote(); }
  uint32_t get_member_count() const override { return map_.partition_count; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;

  std::vector<ServerStatus> get_server_statuses() override {
    std::vector<ServerStatus> statuses;
    for (const auto& member : members_) {
      std::ranges::copy(member->get_server_statuses(), std::back_inserter(statuses));
    }
    return statuses;
  }

  Result<void> revoke_incarnation(uint64_t incarnation) override {
    for (const auto& member : members_) TRY(member->revoke_incarnation(incarnation));
    return {};
  }

  Result<void> revoke_with_retries(uint64_t incarnation,
                                   const std::stop_token& stop_token) override {
    for (const auto& member : members_) TRY(member->revoke_with_retries(incarnation, stop_token));
    return {};
  }

 private:
  class Connection;

  const std::string location_;
  const PartitionMap map_;
  const std::vector<std::shared_ptr<Pool>> members_;
};

class PartitionedPool::Connection final : public PoolConnection {
 public:
  Connection(PartitionedPool& pool, uint64_t incarnation)
      : pool_(pool), incarnation_(incarnation), members_(pool.members_.size()), parts_(pool.map_) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    const PartitionSet partitions = TRY(parts_.divide_batch(batch));
    if (partitions.size() > 1) {
      for (const PartitionIndex partition : partitions)
        get_member(partition).start_batch(parts_.get_part(partition), stop_token);
    }
    // Every started part is finished, also after an error.
    Result<size_t> outcome = batch.size();
    for (const PartitionIndex partition : partitions) {
      PoolConnection& member = get_member(partition);
      const std::span<PoolOperation> part = parts_.get_part(partition);
      Result<size_t> result = partitions.size() > 1 ? member.finish_batch(part, stop_token)
                                                    : member.execute(part, stop_token);
      if (!outcome) continue;
      outcome = result ? std::min(*outcome, parts_.copy_results(partition, *result, batch))
                       : std::move(result);
    }
    return outcome;
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    return reconnect_partitions(PartitionSet::make_range(pool_.get_member_count()), stop_token);
  }

  Result<void> reconnect_partitions(PartitionSet partitions,
                                    const std::stop_token& stop_token) override {
    for (const PartitionIndex partition : partitions)
      TRY(get_member(partition).reconnect(stop_token));
    return {};
  }

 private:
  PoolConnection& get_member(PartitionIndex partition) {
    std::unique_ptr<PoolConnection>& member = members_[to_integer(partition)];
    if (!member) member = pool_.members_[to_integer(partition)]->create_connection(incarnation_);
    return *member;
  }

  PartitionedPool& pool_;
  const uint64_t incarnation_;
  std::vector<std::unique_ptr<PoolConnection>> members_;
  PartitionedBatch parts_;
};

std::unique_ptr<PoolConnection> PartitionedPool::create_connection(uint64_t incarnation) {
  return std::make_unique<Connection>(*this, incarnation);
}

}  // namespace

std::shared_ptr<Pool> make_partitioned_pool(std::string location, const PartitionMap& map,
                                            std::vector<std::shared_ptr<Pool>> members) {
  return std::make_shared<PartitionedPool>(std::move(location), map, std::move(members));
}

}  // namespace poolfs
