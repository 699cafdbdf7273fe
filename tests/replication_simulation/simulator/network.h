// The clock, the event queue and the network of one simulation. A seed determines every choice.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/result.h"
#include "simulation/backend/random.h"

namespace poolfs::replication_simulation {

using namespace std::chrono_literals;
using Duration = std::chrono::microseconds;
using Callback = std::function<void()>;
using TraceWriter = std::function<void(std::string_view)>;
using EventCounts = std::map<std::string, uint64_t, std::less<>>;
using simulation::Random;

inline constexpr size_t kSmallMessageSize = 1200;

// A machine. It outlives its processes.
struct Node {
  std::string name;  // Also its address.
  bool is_paused = false;
  // By receiver, the number of faults that block what this node sends.
  std::map<const Node*, int> cut_counts{};
  // The same for the cuts that also reset this node's end of a connection, and for the faults that
  // block only messages above kSmallMessageSize.
  std::map<const Node*, int> reset_counts{};
  std::map<const Node*, int> size_limit_counts{};
  // This node's connection for requests to that one is stalled, and its other connections work.
  const Node* stalled_server = nullptr;

  bool is_cut_from(const Node& receiver, size_t message_size = 0) const;
  bool is_reset_by(const Node& receiver) const;
};

struct NetworkConditions {
  Duration max_latency = 2ms;
  // One in this many messages is delayed for up to a second, and one in this many datagrams is lost
  // or duplicated. 0 means none.
  uint64_t anomaly_period = 0;
};

class Network {
 public:
  Network(uint64_t seed, TraceWriter write_trace)
      : random_(seed), write_trace_(std::move(write_trace)) {}

  Random& get_random() { return random_; }
  uint64_t generate_id() { return random_.generate() | 1; }
  Duration choose_duration(Duration limit) {
    return Duration(random_.generate_below(limit.count()));
  }
  Duration get_time() const { return time_; }
  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }

  // Each callback waits while its receiver is paused. A timer is canceled when `owner` expires.
  void start_timer(const Node& node, std::weak_ptr<void> owner, Duration delay, Callback callback);
  // Waits while the link is cut, like TCP.
  void send_reliably(const Node& sender, const Node& receiver, Callback deliver);
  // Is lost if the link is cut.
  void send_datagram(const Node& sender, const Node& receiver, size_t size, Callback deliver);
  // Is sent at the next retry_blocked_events().
  void block_message(const Node& sender, const Node& receiver, Callback deliver) {
    blocked_events_.push_back({&sender, &receiver, std::move(deliver)});
  }
  // Call this when a pause or a cut has ended.
  void retry_blocked_events();
  // Advances the clock to the next event, and runs it.
  void run_event();

  bool is_tracing() const { return write_trace_ != nullptr; }
  void write_trace(std::string_view source, std::string_view text) const;
  void count_event(std::string_view name);
  const EventCounts& get_event_counts() const { return event_counts_; }
  // Keeps the first error, which ends the simulation.
  void record_check(const Result<void>& result);
  const Result<void>& get_check_result() const { return check_result_; }

 private:
  struct Event {
    const Node* sender = nullptr;
    const Node* receiver = nullptr;
    Callback callback;
  };

  Duration choose_latency();

  Random random_;
  const TraceWriter write_trace_;
  NetworkConditions conditions_;
  Duration time_{};
  std::multimap<Duration, Event> events_;
  std::vector<Event> blocked_events_;
  EventCounts event_counts_;
  Result<void> check_result_;
};

}  // namespace poolfs::replication_simulation
