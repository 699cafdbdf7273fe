// The disk of a durable replica: its image, its log and its page sums. A power loss drops and tears
// the writes that are not synchronized.
#pragma once

#include <array>

#include "pool/durable/log_format.h"
#include "replication_simulation/simulator/network.h"

namespace poolfs::replication_simulation {

class SimulatedDisk {
 public:
  SimulatedDisk(Network& network, uint64_t log_capacity, uint64_t sums_size);

  // The files have the process's view, which includes the writes that are not synchronized.
  Result<DurableFiles> open_files();
  std::span<const std::byte> get_image() const { return files_[kImage].cached_bytes; }
  std::span<const std::byte> get_sums() const { return files_[kSums].cached_bytes; }
  // The result is synchronized.
  void replace_image(std::span<const std::byte> bytes);

  void set_sync_handler(Callback handler) { handle_sync_ = std::move(handler); }
  // Each later write and synchronization has no effect, and fails with ECANCELED.
  void stop_after(uint64_t operation_count) { remaining_operation_count_ = operation_count; }
  // The same, from the synchronization that follows `sync_count` others.
  void stop_after_syncs(uint64_t sync_count) { remaining_sync_count_ = sync_count; }
  // Ends that state. With `has_lost_power`, each sector that is not synchronized may be dropped.
  void restart_disk(bool has_lost_power);

 private:
  enum FileIndex : size_t { kImage, kLog, kSums, kFileCount };
  class OpenFile;

  struct File {
    std::vector<std::byte> cached_bytes;
    std::vector<std::byte> stored_bytes;
    // The offset and the content of each sector after each write since the synchronization.
    std::vector<std::pair<uint64_t, std::vector<std::byte>>> volatile_sectors;
  };

  Result<void> count_operation();

  Network& network_;
  Callback handle_sync_ = [] {};
  std::array<File, kFileCount> files_;
  uint64_t remaining_operation_count_ = UINT64_MAX;
  uint64_t remaining_sync_count_ = UINT64_MAX;
};

}  // namespace poolfs::replication_simulation
