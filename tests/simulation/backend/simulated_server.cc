#include "simulation/backend/simulated_server.h"

#include "common/bits.h"
#include "pool/integrity/batch_history.h"
#include "simulation/backend/simulator.h"

namespace poolfs::simulation {
namespace {

// The header page and the version words of one member.
uint64_t get_unstriped_size(const StripeGeometry& geometry) {
  return geometry.get_member_size(1) - geometry.get_member_stripes(1).size;
}

}  // namespace

uint64_t compute_striped_memory_size(const StripeGeometry& geometry) {
  return to_integer(geometry.region.offset) + geometry.member_count * geometry.get_member_size(1);
}

uint64_t compute_partitioned_memory_size(const PartitionMap& map) {
  return map.get_pool_size() + map.partition_count * kMemberHeaderSize;
}

SimulatedServer::SimulatedServer(Simulator& simulator, uint32_t member_index)
    : simulator_(simulator),
      geometry_(simulator.get_options().stripes),
      partitions_(simulator.get_options().partitions),
      member_index_(member_index) {
  restart();
}

PoolOffset SimulatedServer::translate_offset(PoolOffset offset) const {
  if (is_partition()) {
    const PoolOffset header{partitions_.get_pool_size() + member_index_ * kMemberHeaderSize};
    return partitions_.find_pool_offset(PartitionIndex{member_index_}, offset)
        .value_or(header + to_integer(offset));
  }
  const Region stripes = geometry_.get_member_stripes(member_index_);
  const PoolOffset header = geometry_.region.offset +
                            geometry_.member_count * geometry_.get_member_stripes(1).size +
                            member_index_ * get_unstriped_size(geometry_);
  if (offset < stripes.offset) return member_index_ == 0 ? offset : header + to_integer(offset);
  const uint64_t distance = to_integer(offset) - to_integer(stripes.offset);
  if (distance >= stripes.size) return header + kMemberHeaderSize + (distance - stripes.size);
  const uint64_t stripe_index =
      distance / geometry_.stripe_size * geometry_.get_data_member_count() + member_index_ -
      geometry_.first_data_member;
  return geometry_.region.offset + stripe_index * geometry_.stripe_size +
         distance % geometry_.stripe_size;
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

void SimulatedServer::mark_overwritten(PoolOffset logical_offset) {
  if (is_partition() || logical_offset < geometry_.region.offset) return;
  const StripePiece piece = geometry_.locate_offset(logical_offset);
  const PoolOffset address =
      simulator_.get_servers()[piece.member_index].translate_offset(piece.version_word);
  const Word version{.value = find_last_position(run_id_) + 1};
  copy_bytes(get_bytes(version), simulator_.get_memory().subspan(to_integer(address)));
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
  if (!is_partition()) {
    for (uint64_t offset = kMemberHeaderSize; offset < get_size(); offset += kMemberHeaderSize)
      ranges.push_back(get_page(offset));
    return ranges;
  }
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
