#include "simulation/backend/simulated_server.h"

#include "common/bits.h"
#include "pool/integrity/batch_history.h"
#include "simulation/backend/simulator.h"

namespace poolfs::simulation {

uint64_t compute_partitioned_memory_size(const PartitionMap& map) {
  return map.get_pool_size() + map.partition_count * kMemberHeaderSize;
}

SimulatedServer::SimulatedServer(Simulator& simulator, uint32_t member_index)
    : simulator_(simulator),
      partitions_(simulator.get_options().partitions),
      member_index_(member_index) {
  restart();
}

PoolOffset SimulatedServer::translate_offset(PoolOffset offset) const {
  const PoolOffset header{partitions_.get_pool_size() + member_index_ * kMemberHeaderSize};
  return partitions_.find_pool_offset(PartitionIndex{member_index_}, offset)
      .value_or(header + to_integer(offset));
}

std::span<std::byte> SimulatedServer::get_page(uint64_t offset) const {
  return simulator_.get_memory().subspan(to_integer(translate_offset(PoolOffset{offset})),
                                         kMemberHeaderSize);
}

Word& SimulatedServer::get_run_word(uint64_t run_id) const {
  auto* runs = reinterpret_cast<Word*>(&get_page(0)[to_integer(kBatchHistoryOffset)]);
  return runs[run_id % kBatchHistoryRunCount];
}

uint64_t SimulatedServer::find_last_position(uint64_t run_id) const {
  const Word& run = get_run_word(run_id);
  return run.tag == run_id ? run.value : 0;
}

void SimulatedServer::pause_for(std::chrono::nanoseconds duration) {
  simulator_.trace_event("server {} pauses", member_index_);
  resume_time_ = simulator_.get_scheduler().get_time() + duration;
}

void SimulatedServer::wait_until_available(Process& process) const {
  const auto duration = resume_time_ - simulator_.get_scheduler().get_time();
  if (duration.count() > 0) process.sleep_for(duration);
}

void SimulatedServer::cut_off() {
  simulator_.trace_event("server {} is cut off", member_index_);
  for (const auto& connection : simulator_.connections_) {
    connection->is_broken |= connection->member_index == member_index_;
  }
}

void SimulatedServer::restart() {
  cut_off();
  for (const auto& connection : simulator_.connections_) {
    if (connection->member_index == member_index_) ++connection->generation;
  }
  uint64_t position = 0;
  for (uint64_t index = 0; index < kBatchHistoryRunCount; ++index) {
    position = std::max(position, get_run_word(index).value);
  }
  ++run_id_;
  get_run_word(run_id_) = {position + 1, run_id_};
  simulator_.trace_event("server {} starts run {}", member_index_, run_id_);
}

std::vector<std::span<std::byte>> SimulatedServer::list_member_ranges() const {
  std::vector<std::span<std::byte>> ranges = {get_page(0)};
  for (uint32_t index = 1; index < partitions_.region_count; ++index) {
    const auto& [region, member_offset, stripe_size] = partitions_.regions.at(index);
    for (uint64_t start = member_index_ * stripe_size; start < region.size;
         start += partitions_.partition_count * stripe_size) {
      ranges.push_back(simulator_.get_memory().subspan(to_integer(region.offset + start),
                                                       std::min(stripe_size, region.size - start)));
    }
  }
  return ranges;
}

std::vector<std::byte> SimulatedServer::copy_member() const {
  std::vector<std::byte> copy;
  for (const std::span<std::byte> range : list_member_ranges())
    copy.insert(copy.end(), range.begin(), range.end());
  return copy;
}

void SimulatedServer::roll_back(std::span<const std::byte> copy) {
  for (const std::span<std::byte> range : list_member_ranges()) {
    copy_bytes(copy.first(range.size()), range);
    copy = copy.subspan(range.size());
  }
  restart();
}

}  // namespace poolfs::simulation
