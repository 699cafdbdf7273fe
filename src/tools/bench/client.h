#pragma once

#include <optional>
#include <random>
#include <string>
#include <vector>

#include "tools/bench/run_state.h"
#include "tools/bench/target.h"

namespace poolfs::bench {

// One thread's share of the workload. It checks every answer, and records into its ClientState.
class Client {
 public:
  // The time from which an operation's latency counts. Empty in a closed loop.
  using ScheduledTime = std::optional<Clock::time_point>;

  Client(const Run& run, uint32_t client_index);

  // Creates the hot directories, the missing shared names and this client's first objects.
  Result<void> prepare_cache();
  // Draws an operation from the mix, prepares it, waits until `scheduled_time` and runs it.
  void run_operation(ScheduledTime scheduled_time);
  Result<void> remove_objects();

 private:
  // The object of a hit.
  struct PresentObject {
    EntryName name;
    bool is_shared = false;
    const ClientState* owner = nullptr;  // Set if a client of this machine may evict the object.
    uint64_t number = 0;
  };

  double sample_uniform() { return convert_to_uniform(random_()); }
  uint64_t sample_rank(uint64_t count);
  PresentObject select_present_object();
  EntryName make_unique_name(uint64_t key);
  // Gives each file its own part of `buffer_`.
  Entry make_entry(const EntryName& name, size_t object_size);
  Entry make_fetch_entry(const EntryName& name);
  bool has_entry(const EntryName& name) const;
  uint64_t get_object_size(uint64_t number) const;
  bool is_working_set_exceeded() const;

  Result<void> dispatch_operation(Operation operation, ScheduledTime scheduled_time);
  Result<void> store_entry(Operation operation, uint64_t key, const Entry& entry,
                           ScheduledTime scheduled_time);
  Result<void> add_object(Operation operation, ScheduledTime scheduled_time);
  Result<void> replace_shared_object(uint64_t rank, ScheduledTime scheduled_time);
  Result<void> fetch_present_object(ScheduledTime scheduled_time);
  Result<void> fetch_absent_object(ScheduledTime scheduled_time);
  Result<void> evict_oldest_object();
  Result<void> evict_excess_objects();
  void check_entry(const Entry& entry, bool is_shared);
  void record_remote_writer(const Writer& writer);
  void record_latency(Operation operation, Clock::time_point start_time);

  const Run& run_;
  const Workload& workload_;
  const uint32_t client_index_;
  const uint32_t directory_index_;
  // The clients whose objects are visible through this client's directory.
  const std::span<ClientState> peers_;
  ClientState& state_;
  const TimelineRecorder timeline_;
  std::unique_ptr<Target> target_;
  // Clients of other machines, from the headers of shared objects. Their earlier objects must be
  // visible, which lets machines check each other without a clock or a message.
  std::vector<Writer> remote_writers_;
  std::mt19937_64 random_;
  std::discrete_distribution<int> operation_distribution_;
  std::vector<std::byte> buffer_;
  uint64_t unique_name_count_ = 0;
  // Of the entries that this client has not evicted.
  uint64_t allocated_bytes_ = 0;
  uint64_t file_count_ = 0;
  bool is_measuring_ = false;
};

}  // namespace poolfs::bench
