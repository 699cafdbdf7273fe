// The real RedoLog and recovery on a SimulatedDisk, in place of server/durable/durable_file.h.
#pragma once

#include "replication_simulation/simulator/simulated_disk.h"
#include "server/durable/redo_log.h"

namespace poolfs::replication_simulation {

class DurableStorage {
 public:
  DurableStorage(Network& network, const Node& node, size_t sum_count);

  // No log may be running. Gives the image a trailer, and makes it independent of any log.
  void replace_image(std::span<const Word> content);
  // Recovers the image, reads it into `memory`, and starts the log. The machine may stop and lose
  // power several times meanwhile.
  Result<RedoLog*> start_log(const PoolMemory& memory);
  std::span<uint64_t> get_page_sums() { return page_sums_; }
  // The process stops within a flush or a checkpoint, and its machine may lose power.
  void stop_log();
  // Each flush takes this long. `handle_wait` runs for each one outside the log's own threads.
  void set_flush_time(Duration flush_time, Callback handle_wait);
  // `handler` runs before each release of pages.
  void set_release_handler(Callback handler) { handle_release_ = std::move(handler); }

 private:
  Result<void> try_start_log(const PoolMemory& memory);
  void schedule_step(bool& is_scheduled, const Callback& step);
  void schedule_checkpoint_step();

  Network& network_;
  const Node& node_;
  std::vector<uint64_t> page_sums_;
  SimulatedDisk disk_;
  std::shared_ptr<RedoLog> log_;
  Callback handle_release_ = [] {};
  Duration flush_time_{};
  bool is_step_running_ = false;
  bool is_flush_scheduled_ = false;
  bool is_checkpoint_scheduled_ = false;
};

}  // namespace poolfs::replication_simulation
