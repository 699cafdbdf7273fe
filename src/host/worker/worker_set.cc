#include "host/worker/worker_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "host/host_table.h"
#include "host/worker/removal_log.h"
#include "host/worker/worker_check.h"
#include "txn/damaged_intents.h"

namespace poolfs {
namespace {

constexpr size_t kCandidatesPerBatch = 32;

WorkerIndex get_index(const Worker& writer) { return writer.txn.get_worker().value_or(kNoWorker); }

}  // namespace

uint64_t WorkerSet::get_counter(Counter counter) const {
  const std::scoped_lock lock(mutex_);
  uint64_t total = removed_counts_[static_cast<size_t>(counter)];
  for (const GrowingArray<WorkerSlot>* slots : {&writers_, &readers_}) {
    for (size_t index = 0; index < slots->size(); ++index) {
      if (const auto& worker = (*slots)[index].worker)
        total += worker->connection.get_count(counter);
    }
  }
  return total;
}

Worker* WorkerSet::find_writer(WorkerIndex index) {
  for (size_t slot_index = 0; slot_index < writers_.size(); ++slot_index) {
    const WorkerSlot& slot = writers_[slot_index];
    if (slot.is_usable && get_index(*slot.worker) == index) return slot.worker.get();
  }
  return nullptr;
}

void WorkerSet::replace_worker(WorkerSlot& slot, std::unique_ptr<Worker> worker) {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; slot.worker && index < kCounterCount; ++index) {
    removed_counts_[index] += slot.worker->connection.get_count(static_cast<Counter>(index));
  }
  slot.worker.swap(worker);
  slot.is_recalled = slot.is_usable = false;
  slot.commit_count = slot.idle_sweep_count = slot.sweep_count_since_commit = 0;
}

void WorkerSet::add_reader(WorkerSlot& empty_slot) {
  replace_worker(empty_slot, std::make_unique<Worker>(pool_context_, std::nullopt));
  empty_slot.is_usable = true;
}

Result<bool> WorkerSet::acquire_writer(WorkerSlot& empty_slot, const OwnerWord& word,
                                       const std::stop_token* stop_token, bool was_dead) {
  std::atomic<bool>& is_claimed = is_claimed_[static_cast<uint32_t>(word.worker)];
  if (is_claimed.exchange(true)) return false;
  // Fill the slot before the CAS on the owner word. If the CAS's outcome stays unknown,
  // remove_worker() then finds the worker and releases it.
  replace_worker(empty_slot, std::make_unique<Worker>(pool_context_, word.worker));
  Worker& writer = *empty_slot.worker;
  writer.connection.exchange_stop_token(stop_token);
  if (word.is_unowned() && !TRY(acquire_ownership(writer.connection, word))) {
    replace_worker(empty_slot, nullptr);
    is_claimed = false;
    return false;
  }
  writer.txn.set_sequence(TRY(recover_worker(writer.connection, word.worker)));
  // A worker that was released holds nothing in any partition, so only its first use there needs
  // to load the area.
  const Layout& layout = pool_context_.layout;
  const PartitionSet partitions =
      was_dead || !layout.is_partitioned() ? layout.get_partitions() : PartitionSet{};
  for (const PartitionIndex partition : partitions)
    TRY(check_usage_and_removal_log(writer.connection, writer.txn.get_worker_area(partition)));
  TRY(writer.allocator->load_reservations(partitions));
  empty_slot.is_usable = true;
  return true;
}

Result<std::optional<Error>> WorkerSet::take_over_writers(ReconnectingConnection& connection,
                                                          bool was_dead) {
  const Layout& layout = pool_context_.layout;
  // Put this record's own workers into the first slots, which requests prefer. The workers that the
  // predecessor had borrowed then stay idle, and are soon returned. A free record has none.
  std::vector<WorkerIndex> workers(was_dead ? layout.get_worker_count()
                                            : layout.get_geometry().workers_per_host);
  for (auto index = static_cast<uint32_t>(layout.get_worker(host_, 0));
       WorkerIndex & worker : workers)
    worker = WorkerIndex{index++ % layout.get_worker_count()};
  const std::vector<OwnerWord> words = TRY(load_owner_words(connection, workers));
  std::optional<Error> first_damage;
  for (size_t slot_count = 0; const OwnerWord& word : words) {
    const bool is_home = get_home_record(layout, word.worker) == host_;
    if (word.get_owner(layout) != host_ && !(is_home && word.is_unowned())) continue;
    WorkerSlot& slot = writers_[slot_count];
    Result<bool> result = acquire_writer(slot, word, nullptr, was_dead && !word.is_unowned());
    if (!slot.worker) continue;
    ++slot_count;
    if (!is_corruption(result)) {
      TRY(std::move(result));
    } else if (is_home && !first_damage) {
      first_damage = result.error();
    }
  }
  return first_damage;
}

// Hosts join in the first free record, so the last ones lend first. Each host starts at another
// candidate, because a lost race for a worker costs three round trips.
Result<std::vector<WorkerIndex>> WorkerSet::list_candidates(ReconnectingConnection& connection,
                                                            PartitionSet partitions) const {
  const Layout& layout = pool_context_.layout;
  std::vector<WorkerIndex> candidates;
  const auto add_record = [&](HostIndex host) {
    if (!partitions.contains(layout.get_home_partition(host))) return;
    for (uint32_t index = 0; index < layout.get_geometry().workers_per_host; ++index) {
      const WorkerIndex worker = layout.get_worker(host, index);
      if (is_lendable(layout, worker) && !is_claimed_[static_cast<uint32_t>(worker)]) {
        candidates.push_back(worker);
      }
    }
  };
  const auto hosts = TRY(load_home_hosts(connection, partitions));
  add_record(host_);
  const size_t own_count = candidates.size();
  for (uint32_t index = hosts.size(); index-- > 0;) {
    if (hosts[index].get_record().state == HostState::kFree) add_record(HostIndex{index});
  }
  const auto foreign = std::span(candidates).subspan(own_count);
  const size_t start = static_cast<uint32_t>(host_) * kCandidatesPerBatch;
  if (foreign.size() > kCandidatesPerBatch)
    std::ranges::rotate(foreign, foreign.begin() + start % foreign.size());
  return candidates;
}

// Writers run out when a server stalls, and a search of all partitions would wait for that server.
Result<bool> WorkerSet::add_writer(WorkerSlot& empty_slot, const std::stop_token* stop_token) {
  const Layout& layout = pool_context_.layout;
  const PartitionSet home = PartitionSet::make(layout.get_home_partition(host_));
  if (TRY(add_writer_from(home, empty_slot, stop_token))) return true;
  if (home == layout.get_partitions()) return false;
  return add_writer_from(layout.get_partitions() - home, empty_slot, stop_token);
}

Result<bool> WorkerSet::add_writer_from(PartitionSet partitions, WorkerSlot& empty_slot,
                                        const std::stop_token* stop_token) {
  ReconnectingConnection connection(pool_context_);
  connection.exchange_stop_token(stop_token);
  const std::vector<WorkerIndex> candidates = TRY(list_candidates(connection, partitions));
  for (size_t start = 0; start < candidates.size(); start += kCandidatesPerBatch) {
    const size_t count = std::min(candidates.size() - start, kCandidatesPerBatch);
    std::vector<OwnerWord> words = TRY(load_owner_words(connection, {&candidates[start], count}));
    // Try the workers of other records in random order, since other hosts search the same free
    // records.
    const auto first_foreign_word = std::ranges::find_if(words, [&](const OwnerWord& word) {
      return get_home_record(pool_context_.layout, word.worker) != host_;
    });
    std::shuffle(first_foreign_word, words.end(), std::minstd_rand(connection.generate_random()));
    for (const OwnerWord& word : words) {
      if (!word.is_unowned()) continue;
      Result<bool> result = acquire_writer(empty_slot, word, stop_token);
      if (!empty_slot.worker) continue;
      if (result) empty_slot.worker->connection.add_count(Counter::kAddedWriters);
      if (!is_corruption(result)) return result;
      spdlog::warn("{}: skipping the damaged worker {}: {}", pool_context_.pool->get_location(),
                   static_cast<uint32_t>(word.worker), describe_error(result.error()));
      // `is_claimed_` stays set for the damaged worker, so that no later search takes it.
      TRY(release_ownership(empty_slot.worker->connection, word.worker));
      replace_worker(empty_slot, nullptr);
    }
  }
  return false;
}

Result<void> WorkerSet::return_space(Worker& writer) {
  for (const PartitionIndex partition : writer.allocator->get_used_partitions())
    TRY(release_removal_log(writer, writer.txn.get_worker_area(partition)));
  return writer.allocator->return_reservation();
}

Result<void> WorkerSet::remove_worker(WorkerSlot& slot) {
  if (Worker& worker = *slot.worker; worker.allocator) {
    const auto index = static_cast<uint32_t>(get_index(worker));
    worker.allocator->set_keeps_surplus(false);
    Result<void> result = slot.is_usable ? return_space(worker) : Result<void>();
    if (is_corruption(result)) {
      spdlog::warn("{}: worker {} keeps its space: {}", pool_context_.pool->get_location(), index,
                   describe_error(result.error()));
    } else {
      TRY(std::move(result));
    }
    slot.is_usable = false;
    TRY(release_ownership(worker.connection, get_index(worker)));
    is_claimed_[index] = false;
  }
  replace_worker(slot, nullptr);
  return {};
}

Result<void> WorkerSet::release_writers() {
  for (size_t index = 0; index < writers_.size(); ++index) {
    WorkerSlot& slot = writers_[index];
    if (!slot.worker) continue;
    slot.worker->connection.exchange_stop_token(nullptr);
    TRY(remove_worker(slot));
  }
  return {};
}

bool WorkerSet::is_borrowed(const Worker& writer) const {
  return get_home_record(pool_context_.layout, get_index(writer)) != host_;
}

Result<void> WorkerSet::recall_writers(ReconnectingConnection& connection) {
  // Calls `function` with the slot and the home record of each borrowed writer.
  const auto visit_worker_transfers = [this](const auto& function) {
    const std::scoped_lock lock(mutex_);
    for (size_t index = 0; index < writers_.size(); ++index) {
      WorkerSlot& slot = writers_[index];
      if (!slot.worker || !is_borrowed(*slot.worker)) continue;
      function(slot, get_home_record(pool_context_.layout, get_index(*slot.worker)));
    }
  };
  std::map<HostIndex, Word> records;
  visit_worker_transfers([&](const WorkerSlot&, HostIndex home) { records.try_emplace(home); });
  std::vector<PoolOperation> loads;
  loads.reserve(records.size());
  for (auto& [home, word] : records)
    loads.push_back(PoolOperation::make_load(pool_context_.layout.get_host_word(home), {&word, 1}));
  TRY(load_batch_or_damage(connection, loads));
  visit_worker_transfers([&](WorkerSlot& slot, HostIndex home) {
    slot.is_recalled = decode_host_record(records[home]).state != HostState::kFree;
  });
  return {};
}

}  // namespace poolfs
