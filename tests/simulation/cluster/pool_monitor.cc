#include "simulation/cluster/pool_monitor.h"

#include <algorithm>
#include <cstring>

#include "format/superblock.h"
#include "host/worker/worker_ownership.h"
#include "simulation/model/model_state.h"

namespace poolfs::simulation {
namespace {

constexpr std::byte kPoison{0xdb};
constexpr std::array kPlainHeaps = {Heap::kRecord, Heap::kData};

Layout read_layout(std::span<const std::byte> memory) {
  Superblock superblock;
  std::memcpy(&superblock, memory.data(), sizeof(superblock));
  return superblock.compute_layout().value();
}

// Returns the index of the element that contains `offset`, in an array that starts at `start`.
std::optional<uint64_t> find_element(PoolOffset offset, PoolOffset start, uint64_t element_size,
                                     uint64_t element_count) {
  if (offset < start || offset >= start + element_size * element_count) return std::nullopt;
  return (to_integer(offset) - to_integer(start)) / element_size;
}

std::optional<uint64_t> find_word(PoolOffset offset, PoolOffset start, uint64_t word_count) {
  return find_element(offset, start, kWordSize, word_count);
}

std::optional<uint64_t> find_unit(const Layout& layout, Heap heap, PoolOffset offset) {
  return find_element(offset, layout.get_unit(heap, 0), kUnitSizes[heap],
                      layout.get_unit_count(heap));
}

// A region with `unit_size` bytes for each unit of `heap`, which only the unit's owner may store
// to.
struct UnitArray {
  Heap heap;
  PoolOffset start;
  uint64_t unit_size;
};

std::array<UnitArray, 3> list_unit_arrays(const Layout& layout) {
  return {{{Heap::kRecord, layout.get_unit(Heap::kRecord, 0), kSmallRecordSize},
           {Heap::kData, layout.get_unit(Heap::kData, 0), kBlockSize},
           {Heap::kData, layout.get_block_checksum(0),
            layout.has_checksums() ? kBlockChecksumSize : 0}}};
}

}  // namespace

PoolMonitor::PoolMonitor(std::span<std::byte> memory, bool should_poison,
                         HostObserver host_observer)
    : memory_(memory),
      layout_(read_layout(memory)),
      should_poison_(should_poison),
      host_observer_(std::move(host_observer)) {}

Result<void> PoolMonitor::observe_cas(PoolOffset offset, Word old_word, Word new_word) {
  if (!word_hashes_.insert(combine_hashes({to_integer(offset), new_word.value, new_word.tag}))
           .second) {
    return make_error(EIO, "R1: {} holds {:x}/{:x} for the second time", describe_offset(offset),
                      new_word.value, new_word.tag);
  }
  if (old_word.value == new_word.value) return {};
  for (uint32_t host = 0; host < layout_.get_geometry().max_hosts; ++host) {
    if (offset == layout_.get_host_word(HostIndex{host}))
      host_observer_(HostRecord::decode(new_word.value));
  }
  for (const Heap heap : kPlainHeaps) {
    const auto index =
        find_word(offset, layout_.get_bitmap_word(heap, 0), layout_.get_bitmap_word_count(heap));
    if (index && should_poison_) poison_units(heap, *index, old_word.value & ~new_word.value);
  }
  return {};
}

Result<void> PoolMonitor::check_plain_store(uint64_t incarnation, PoolOffset offset,
                                            uint64_t length) const {
  for (uint32_t index = 0; index < layout_.get_geometry().max_hosts; ++index) {
    const HostIndex host{index};
    const HostRecord record = HostRecord::decode(read_value(layout_.get_host_word(host)));
    // A fenced host can store until the server has closed its connections.
    const bool is_owner = record.incarnation == incarnation &&
                          (record.is_joined() || record.state == HostState::kFenced);
    if (is_owner && may_store(host, offset, length)) return {};
  }
  return make_error(EIO, "R10: incarnation {:x} stores {} bytes to {}, which it does not own",
                    incarnation, length, describe_offset(offset));
}

std::string PoolMonitor::describe_offset(PoolOffset offset) const {
  const auto get_distance = [offset](PoolOffset start) {
    return to_integer(offset) - to_integer(start);
  };
  for (const Heap heap : kHeaps) {
    if (const auto unit = find_unit(layout_, heap, offset)) {
      return fmt::format("{} {}+{}", kHeapNames[heap], *unit,
                         get_distance(layout_.get_unit(heap, *unit)));
    }
    if (const auto index = find_word(offset, layout_.get_bitmap_word(heap, 0),
                                     layout_.get_bitmap_word_count(heap))) {
      return fmt::format("{} bitmap[{}]", kHeapNames[heap], *index);
    }
  }
  if (const auto index = find_word(offset, layout_.get_bucket(0), layout_.get_table_word_count())) {
    return fmt::format("{} {}", *index % kWordsPerBucket == 0 ? "guard" : "slot", *index);
  }
  if (const auto index =
          find_word(offset, layout_.get_reclaim_word(0), layout_.get_reclaim_word_count())) {
    return fmt::format("reclaim bitmap[{}]", *index);
  }
  if (const auto unit = find_element(offset, layout_.get_block_checksum(0), kBlockChecksumSize,
                                     layout_.get_unit_count(Heap::kData))) {
    return fmt::format("checksum of data block {}", *unit);
  }
  if (offset == layout_.get_directory_move_word()) return "directory_move";

  // The remaining areas are described by the closest start before `offset`.
  PoolOffset closest_start{};
  std::string description = fmt::format("superblock or image+{}", to_integer(offset));
  const auto consider_area = [&](PoolOffset start, const char* owner, uint32_t index,
                                 const char* name) {
    if (start > offset || start < closest_start) return;
    closest_start = start;
    description = fmt::format("{} {} {}", owner, index, name);
    if (start != offset) description += fmt::format("+{}", get_distance(start));
  };
  for (uint32_t index = 0; index < layout_.get_geometry().max_hosts; ++index) {
    const HostIndex host{index};
    const PartitionIndex partition = layout_.get_partition(offset);
    consider_area(layout_.get_host_word(host, partition), "host", index,
                  partition == layout_.get_home_partition(host) ? "record" : "record copy");
    consider_area(layout_.get_hazard_count_word(host, partition), "host", index, "hazard count");
    consider_area(layout_.get_heartbeat(host), "host", index, "heartbeat");
    consider_area(layout_.get_host_info(host), "host", index, "info");
    consider_area(layout_.get_hazard_slot(host, 0, partition), "host", index, "hazards");
  }
  for (uint32_t index = 0; index < layout_.get_worker_area_count(); ++index) {
    const WorkerIndex worker{index};
    consider_area(layout_.get_descriptor(worker), "worker", index, "descriptor");
    consider_area(layout_.get_status_word(worker), "worker", index, "status");
    consider_area(layout_.get_removal_log_word(worker), "worker", index, "removal log state");
    consider_area(layout_.get_usage_word(worker, Heap::kRecord), "worker", index, "usage");
    consider_area(layout_.get_reservation_word(worker, 0), "worker", index, "reservation");
    consider_area(layout_.get_removal_log_entry(worker, 0), "worker", index, "ring");
  }
  return description;
}

uint64_t PoolMonitor::read_value(PoolOffset address) const {
  Word word;
  std::memcpy(&word, &memory_[to_integer(address)], sizeof(word));
  return word.value;
}

std::vector<WorkerIndex> PoolMonitor::list_owned_workers(HostIndex host) const {
  std::vector<WorkerIndex> workers;
  for (uint32_t index = 0; index < layout_.get_worker_count(); ++index) {
    const WorkerIndex worker{index};
    if (is_lendable(layout_, worker)
            ? read_value(layout_.get_owner_word(worker)) == OwnerWord::encode(host)
            : get_home_record(layout_, worker) == host) {
      for (const PartitionIndex partition : layout_.get_partitions())
        workers.push_back(layout_.get_worker_area(worker, partition));
    }
  }
  return workers;
}

bool PoolMonitor::is_reserved(std::span<const WorkerIndex> workers, Heap heap,
                              uint64_t unit) const {
  for (uint32_t slot = 0; slot < kReservationSlotCount; ++slot) {
    for (const WorkerIndex worker : workers) {
      const auto reservation =
          Reservation::decode(read_value(layout_.get_reservation_word(worker, slot)));
      if (reservation.heap == heap && reservation.bitmap_index == unit / kUnitsPerBitmapWord &&
          (reservation.mask >> unit % kUnitsPerBitmapWord & 1) != 0) {
        return true;
      }
    }
  }
  return false;
}

bool PoolMonitor::may_store(HostIndex host, PoolOffset offset, uint64_t length) const {
  const auto is_inside = [&](PoolOffset start, PoolOffset end) {
    return offset >= start && offset + length <= end;
  };
  const Geometry& geometry = layout_.get_geometry();
  const std::vector<WorkerIndex> workers = list_owned_workers(host);
  for (const auto& [heap, start, unit_size] : list_unit_arrays(layout_)) {
    const uint64_t unit_count = layout_.get_unit_count(heap);
    const auto first_unit = find_element(offset, start, unit_size, unit_count);
    const auto last_unit = find_element(offset + (length - 1), start, unit_size, unit_count);
    if (!first_unit || !last_unit) continue;
    for (uint64_t unit = *first_unit; unit <= *last_unit; ++unit) {
      if (!is_reserved(workers, heap, unit)) return false;
    }
    return true;
  }
  for (const WorkerIndex worker : workers) {
    const PoolOffset descriptor = layout_.get_descriptor(worker);
    if (offset == layout_.get_status_word(worker) ||
        (layout_.is_partitioned() && offset == layout_.get_partition_set_word(worker)) ||
        is_inside(descriptor, descriptor + uint64_t{kMaxTransactionWords} * kDescriptorEntrySize)) {
      return true;
    }
  }
  for (const PartitionIndex partition : layout_.get_partitions()) {
    if (is_inside(layout_.get_hazard_slot(host, 0, partition),
                  layout_.get_hazard_slot(host, geometry.hazard_slots_per_host, partition))) {
      return true;
    }
  }
  return offset == layout_.get_heartbeat(host) ||
         is_inside(layout_.get_host_info(host), layout_.get_host_info(host) + kHostInfoSize);
}

void PoolMonitor::poison_units(Heap heap, uint64_t bitmap_index, uint64_t mask) {
  for (; mask != 0; mask &= mask - 1) {
    const uint64_t unit = bitmap_index * kUnitsPerBitmapWord + std::countr_zero(mask);
    for (const UnitArray& array : list_unit_arrays(layout_)) {
      if (array.heap != heap) continue;
      std::ranges::fill(
          memory_.subspan(to_integer(array.start) + unit * array.unit_size, array.unit_size),
          kPoison);
    }
  }
}

}  // namespace poolfs::simulation
