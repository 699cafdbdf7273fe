#include "pool/striped/striped_pool.h"

#include <map>
#include <mutex>

#include "pool/mapped/dependent_read.h"
#include "pool/mapped/pool_memory.h"
#include "pool/multi_member_pool.h"
#include "pool/remote/single_flight.h"
#include "pool/striped/striped_member.h"
#include "pool/striped/striped_step.h"

namespace poolfs {
namespace {

// Member 0 resolves dependencies to its own offsets, which are logical only below `unstriped_size`.
// Marks as skipped each operation whose range, or the source of that range, lies beyond.
void skip_striped_dependencies(std::span<PoolOperation> batch, uint64_t unstriped_size) {
  for (size_t index = 0; index < batch.size(); ++index) {
    PoolOperation& operation = batch[index];
    const Region accessed_range = operation.get_resolved_range();
    if (!operation.is_dependent() || accessed_range.size == 0) continue;
    resolve_dependency(batch, index, unstriped_size);
    if (operation.get_resolved_range() != accessed_range) operation.set_resolved_range({});
  }
}

class StripedPool final : public MultiMemberPool {
 public:
  StripedPool(std::string location, const StripeGeometry& geometry,
              std::vector<std::shared_ptr<Pool>> members, Environment& environment)
      : MultiMemberPool(std::move(location), std::move(members)),
        geometry_(geometry),
        verification_(environment) {}

  uint64_t get_size() const override { return geometry_.get_pool_size(); }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  std::unique_ptr<PoolConnection> create_metadata_connection(uint64_t incarnation) override {
    return get_members()[0]->create_connection(incarnation);
  }
  Result<void> poll_data_members(const std::stop_token& stop_token) override;

 private:
  class Connection;

  const StripeGeometry geometry_;
  SingleFlight verification_;
  std::mutex mutex_;
  // The run of each member when a connection last verified the high-water marks.
  std::vector<uint64_t> verified_run_ids_;
  std::shared_ptr<Connection> poll_connection_;
};

class StripedPool::Connection final : public PoolConnection {
 public:
  Connection(StripedPool& pool, uint64_t incarnation) : pool_(pool), step_(pool.geometry_) {
    for (const auto& member : pool.get_members()) {
      members_.emplace_back(*member, incarnation);
    }
  }

  Word get_version() const override {
    const HistoryPoint point = pool_.get_members()[0]->get_latest_point();
    return {point.position, point.run_id};
  }

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    if (!is_connected_) return make_error(ECONNRESET);
    const bool is_striped = TRY(has_striped_access(batch));
    if (is_striped && !has_data_members_) return make_error(ECONNRESET);
    Result<size_t> result = is_striped || !pending_high_water_marks_.empty()
                                ? execute_steps(batch, stop_token)
                                : members_[0].execute_batch(batch, stop_token);
    is_connected_ = result || result.error().code == E2BIG;
    if (result) skip_striped_dependencies(batch, to_integer(pool_.geometry_.region.offset));
    return result;
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    is_connected_ = false;
    pending_high_water_marks_.clear();
    TRY(connect_members(stop_token));
    // The attempt covers the retries, since the members of a lost machine return one by one.
    const SingleFlight::Attempt attempt =
        is_verified() ? nullptr : pool_.verification_.begin_or_await_attempt(stop_token);
    Result<void> result;
    do {
      TRY(connect_members(stop_token));
      result = verify_high_water_marks(stop_token);
    } while (!result && result.error().code == ECONNRESET);
    is_connected_ = has_data_members_ = result.has_value();
    return result;
  }

  bool needs_data_members(std::span<const PoolOperation> batch) const override {
    return std::ranges::any_of(batch, std::bind_front(&StripedStep::is_striped, &step_));
  }

  Result<void> reconnect_metadata(const std::stop_token& stop_token) override {
    is_connected_ = has_data_members_ = false;
    pending_high_water_marks_.clear();
    TRY(members_[0].ensure_connected(stop_token));
    // Only the other members can show that a new run of member 0 is an older copy.
    if (!is_first_member_verified()) return reconnect(stop_token);
    is_connected_ = true;
    return {};
  }

  Result<void> poll_data_members(const std::stop_token& stop_token) {
    auto fence = PoolOperation::make_fence();
    for (MemberConnection& member : std::span(members_).subspan(1)) {
      if (!member.execute_batch({&fence, 1}, stop_token)) is_connected_ = false;
    }
    return is_connected_ ? Result<void>() : reconnect(stop_token);
  }

 private:
  // Fails with EFAULT for an invalid access.
  Result<bool> has_striped_access(std::span<const PoolOperation> batch) const {
    TRY(validate_batch(batch, pool_.get_size()));
    bool has_access = false;
    for (const PoolOperation& operation : batch) {
      if (!step_.is_striped(operation)) continue;
      if (operation.kind > PoolOperation::Kind::kWrite) {
        return make_error(EFAULT, "offset {} is striped, and cannot be accessed as a word",
                          to_integer(operation.offset));
      }
      has_access = true;
    }
    return has_access;
  }

  Result<void> connect_members(const std::stop_token& stop_token) {
    for (MemberConnection& member : members_) TRY(member.ensure_connected(stop_token));
    return {};
  }

  bool is_first_member_verified() const {
    const std::scoped_lock lock(pool_.mutex_);
    return !pool_.verified_run_ids_.empty() &&
           pool_.verified_run_ids_[0] == members_[0].get_run_id();
  }

  bool is_verified() const {
    const std::scoped_lock lock(pool_.mutex_);
    return std::ranges::equal(members_, pool_.verified_run_ids_, {}, &MemberConnection::get_run_id);
  }

  Result<void> verify_high_water_marks(const std::stop_token& stop_token) {
    if (is_verified()) return {};
    TRY(verify_all_high_water_marks(members_, stop_token));
    const std::scoped_lock lock(pool_.mutex_);
    pool_.verified_run_ids_.resize(members_.size());
    std::ranges::transform(members_, pool_.verified_run_ids_.begin(),
                           &MemberConnection::get_run_id);
    return {};
  }

  // Another process has verified a run of some member that this connection has not seen. The next
  // verification finds that member, since its batch fails.
  tl::unexpected<Error> report_refused_high_water_mark() {
    const std::scoped_lock lock(pool_.mutex_);
    pool_.verified_run_ids_.clear();
    return make_error(ECONNRESET, "{}: a server has restarted", pool_.get_location());
  }

  Result<size_t> execute_steps(std::span<PoolOperation> batch, const std::stop_token& stop_token) {
    BatchCursor cursor{.failed_index = batch.size()};
    while (cursor.operation_index < batch.size()) {
      step_.assign_operations(batch, cursor, TRY(members_[0].get_latest_word()));
      if (!step_.copy_results(TRY(execute_step(stop_token)), batch, cursor)) {
        return report_refused_high_water_mark();
      }
    }
    return cursor.failed_index;
  }

  // Returns the result of member 0.
  Result<size_t> execute_step(const std::stop_token& stop_token) {
    start_transfers(stop_token);
    Result<size_t> result = step_.get_batch(0).size();
    if (step_.is_concurrent() && !step_.is_prevalidated()) {
      result = members_[0].execute_batch(step_.get_batch(0), stop_token);
    }
    TRY(finish_transfers(stop_token));
    if (step_.is_prevalidated()) {
      for (PoolOperation& comparison : step_.get_batch(0))
        comparison.observed = comparison.expected;
    }
    if (step_.is_concurrent()) {
      if (!result || !step_.has_newer_stripe()) return result;
      step_.remove_executed_writes();
    }
    for (const auto& [index, high_water_mark] : std::exchange(pending_high_water_marks_, {})) {
      step_.prepend_high_water_mark(index, high_water_mark);
    }
    if (step_.get_batch(0).empty()) return 0;
    return members_[0].execute_batch(step_.get_batch(0), stop_token);
  }

  void start_transfers(const std::stop_token& stop_token) {
    for (uint32_t index = 1; index < members_.size(); ++index) {
      const auto batch = step_.get_batch(index);
      if (!batch.empty()) members_[index].start_batch(batch, stop_token);
    }
  }

  // Finishes every started batch, also after an error.
  Result<void> finish_transfers(const std::stop_token& stop_token) {
    Result<void> first_failure;
    for (uint32_t index = 1; index < members_.size(); ++index) {
      if (step_.get_batch(index).empty()) continue;
      Result<void> result = finish_transfer(index, stop_token);
      if (first_failure) first_failure = std::move(result);
    }
    return first_failure;
  }

  Result<void> finish_transfer(uint32_t index, const std::stop_token& stop_token) {
    const auto batch = step_.get_batch(index);
    if (TRY(members_[index].finish_batch(batch, stop_token)) < batch.size()) {
      return report_refused_high_water_mark();
    }
    if (step_.has_write(index)) {
      const Word high_water_mark = TRY(members_[index].get_latest_word());
      pending_high_water_marks_[index] = high_water_mark;
    }
    return {};
  }

  StripedPool& pool_;
  std::vector<MemberConnection> members_;
  StripedStep step_;
  // By member. Member 0 must raise these before a commit can refer to the written bytes.
  std::map<uint32_t, Word> pending_high_water_marks_;
  bool is_connected_ = false;
  bool has_data_members_ = false;
};

std::unique_ptr<PoolConnection> StripedPool::create_connection(uint64_t incarnation) {
  return std::make_unique<Connection>(*this, incarnation);
}

Result<void> StripedPool::poll_data_members(const std::stop_token& stop_token) {
  if (!poll_connection_) poll_connection_ = std::make_shared<Connection>(*this, 0);
  return poll_connection_->poll_data_members(stop_token);
}

}  // namespace

Result<std::shared_ptr<Pool>> open_striped_pool(std::string location,
                                                std::vector<std::shared_ptr<Pool>> members) {
  const StripeGeometry geometry = TRY(read_stripe_geometry(members));
  auto pool = make_striped_pool(std::move(location), geometry, std::move(members),
                                get_system_environment());
  TRY(pool->create_connection(0)->reconnect({}));
  return pool;
}

std::shared_ptr<Pool> make_striped_pool(std::string location, const StripeGeometry& geometry,
                                        std::vector<std::shared_ptr<Pool>> members,
                                        Environment& environment) {
  return std::make_shared<StripedPool>(std::move(location), geometry, std::move(members),
                                       environment);
}

}  // namespace poolfs
