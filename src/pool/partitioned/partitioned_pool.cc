#include "pool/partitioned/partitioned_pool.h"

#include <algorithm>

#include "common/thread/parallel_tasks.h"
#include "pool/multi_member_pool.h"
#include "pool/partitioned/partitioned_batch.h"
#include "pool/partitioned/run_verifier.h"

namespace poolfs {
namespace {

constexpr size_t kMaxConnectingThreadCount = 16;

class PartitionedPool final : public MultiMemberPool {
 public:
  PartitionedPool(std::string location, const PartitionMap& map,
                  std::vector<std::shared_ptr<Pool>> members, Environment& environment)
      : MultiMemberPool(std::move(location), std::move(members)),
        map_(map),
        environment_(environment),
        verifier_(map_, get_members(), environment) {}

  uint64_t get_size() const override { return map_.get_pool_size(); }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> poll_next_member(const std::stop_token& stop_token) override;

 private:
  class Connection;

  const PartitionMap map_;
  Environment& environment_;
  RunVerifier verifier_;
  std::optional<uint32_t> polled_index_;
  std::atomic<uint64_t> connected_incarnation_ =
      0;  // The latest that has used all members at once.
};

class PartitionedPool::Connection final : public PoolConnection {
 public:
  Connection(PartitionedPool& pool, uint64_t incarnation)
      : pool_(pool),
        incarnation_(incarnation),
        members_(pool.get_members().size()),
        parts_(pool.map_) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    const PartitionSet partitions = TRY(parts_.divide_batch(batch));
    for (const PartitionIndex partition : partitions) {
      const std::span<const PoolOperation> part = parts_.get_part(partition);
      if (!get_state(partition).dependencies.empty() &&
          std::ranges::any_of(part, &PoolOperation::can_write)) {
        parts_.insert_prefix(partition, make_raises(partition));
      }
      if (partitions.size() > 1)
        get_member(partition).start_batch(parts_.get_part(partition), stop_token);
    }
    // Every started part is finished, also after an error.
    Result<size_t> outcome = batch.size();
    for (const PartitionIndex partition : partitions) {
      PoolConnection& member = get_member(partition);
      const std::span<PoolOperation> part = parts_.get_part(partition);
      Result<size_t> result = partitions.size() > 1 ? member.finish_batch(part, stop_token)
                                                    : member.execute(part, stop_token);
      if (const size_t raise_count = parts_.get_prefix_size(partition); result && raise_count != 0)
        result = check_raises(partition, part.first(raise_count), *result);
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
    TRY(reconnect_members(partitions, stop_token));
    TRY(pool_.verifier_.verify_runs(partitions, stop_token));
    for (const PartitionIndex partition : partitions) {
      std::optional<PartitionIndex>& subject = get_state(partition).refused_subject;
      if (subject) TRY(pool_.verifier_.renew_mark(partition, *subject, stop_token));
      subject.reset();
    }
    return {};
  }

  void add_dependency(PartitionSet partitions) override {
    if (partitions.size() < 2) return;
    for (const PartitionIndex partition : partitions) {
      MemberState& state = get_state(partition);
      state.required_point = get_latest_point(partition);
      state.dependencies = state.dependencies | (partitions - PartitionSet::make(partition));
    }
  }

  void record_progress() override {
    for (const MemberState& state : members_) {
      if (state.connection) state.connection->record_progress();
    }
  }

  // Raises the mark that `holder` has for `subject`, without any other write.
  Result<void> raise_mark(PartitionIndex holder, PartitionIndex subject,
                          const std::stop_token& stop_token) {
    add_dependency(PartitionSet::make(holder) | PartitionSet::make(subject));
    Result<size_t> result;
    do {
      TRY(reconnect_partitions(PartitionSet::make(holder), stop_token));
      std::vector<PoolOperation> raises = make_raises(holder);
      result = get_member(holder).execute(raises, stop_token);
      if (result) result = check_raises(holder, raises, *result);
    } while (!result && result.error().code == ECONNRESET);
    return result.map([](size_t) {});
  }

 private:
  struct MemberState {
    std::unique_ptr<PoolConnection> connection;
    PartitionSet dependencies;    // The subjects whose marks the next write here must raise.
    HistoryPoint required_point;  // Of this member, at the latest add_dependency().
    std::optional<PartitionIndex> refused_subject;
  };

  // A new incarnation needs a handshake with each member. Later calls mostly find open sockets.
  Result<void> reconnect_members(PartitionSet partitions, const std::stop_token& stop_token) {
    if (incarnation_ != 0 && partitions.size() == members_.size() &&
        &pool_.environment_ == &get_system_environment() &&
        pool_.connected_incarnation_.exchange(incarnation_) != incarnation_) {
      return run_parallel_tasks(members_.size(), kMaxConnectingThreadCount, [&](size_t index) {
        return get_member(PartitionIndex(index)).reconnect(stop_token);
      });
    }
    for (const PartitionIndex partition : partitions)
      TRY(get_member(partition).reconnect(stop_token));
    return {};
  }

  MemberState& get_state(PartitionIndex partition) { return members_[to_integer(partition)]; }
  HistoryPoint get_latest_point(PartitionIndex partition) const {
    return pool_.get_members()[to_integer(partition)]->get_latest_point();
  }

  PoolConnection& get_member(PartitionIndex partition) {
    std::unique_ptr<PoolConnection>& member = get_state(partition).connection;
    if (!member)
      member = pool_.get_members()[to_integer(partition)]->create_connection(incarnation_);
    return *member;
  }

  // The marks keep a subject's previous run until its new one is verified. A write that raises the
  // previous one meanwhile need not wait.
  std::vector<PoolOperation> make_raises(PartitionIndex holder) {
    std::vector<PoolOperation> raises;
    for (const PartitionIndex subject : get_state(holder).dependencies) {
      HistoryPoint point = get_latest_point(subject);
      if (!pool_.verifier_.is_verified(subject, point.run_id))
        point = get_state(subject).required_point;
      if (point.run_id == 0) continue;
      raises.push_back(PoolOperation::make_raise(get_high_water_mark_address(to_integer(subject)),
                                                 {point.position, point.run_id}));
    }
    return raises;
  }

  // A failed raise has made `holder` skip every write of the batch that starts with `raises`.
  Result<size_t> check_raises(PartitionIndex holder, std::span<const PoolOperation> raises,
                              size_t failed_index) {
    MemberState& state = get_state(holder);
    if (failed_index >= raises.size()) {
      state.dependencies = {};
      return failed_index;
    }
    const uint64_t subject_index =
        (to_integer(raises[failed_index].offset) - to_integer(get_high_water_mark_address(0))) /
        sizeof(Word);
    state.refused_subject = PartitionIndex(subject_index);
    return make_error(ECONNRESET, "{}: the server of member {} has restarted", pool_.get_location(),
                      subject_index);
  }

  PartitionedPool& pool_;
  const uint64_t incarnation_;
  std::vector<MemberState> members_;
  PartitionedBatch parts_;
};

std::unique_ptr<PoolConnection> PartitionedPool::create_connection(uint64_t incarnation) {
  return std::make_unique<Connection>(*this, incarnation);
}

// Each call visits only the next member, on a socket that it closes again. The mark that it raises
// there covers the transactions of this process that were local to the previous member.
Result<void> PartitionedPool::poll_next_member(const std::stop_token& stop_token) {
  const uint32_t count = get_member_count();
  const uint32_t previous_index =
      polled_index_ ? *polled_index_
                    : static_cast<uint32_t>(environment_.generate_random() % count);
  polled_index_ = (previous_index + 1) % count;
  // The wait for an unreachable member would stop the visits of the others.
  if (!std::ranges::all_of(get_members()[*polled_index_]->get_server_statuses(),
                           &ServerStatus::is_connected)) {
    return {};
  }
  return Connection(*this, 0).raise_mark(PartitionIndex{*polled_index_},
                                         PartitionIndex{previous_index}, stop_token);
}

}  // namespace

std::shared_ptr<Pool> make_partitioned_pool(std::string location, const PartitionMap& map,
                                            std::vector<std::shared_ptr<Pool>> members,
                                            Environment& environment) {
  return std::make_shared<PartitionedPool>(std::move(location), map, std::move(members),
                                           environment);
}

}  // namespace poolfs
