#include "replication_simulation/simulator/network.h"

namespace poolfs::replication_simulation {
namespace {

bool has_fault(const std::map<const Node*, int>& counts, const Node& receiver) {
  const auto entry = counts.find(&receiver);
  return entry != counts.end() && entry->second != 0;
}

}  // namespace

bool Node::is_cut_from(const Node& receiver, size_t message_size) const {
  return has_fault(cut_counts, receiver) || is_reset_by(receiver) ||
         (message_size > kSmallMessageSize && has_fault(size_limit_counts, receiver));
}

bool Node::is_reset_by(const Node& receiver) const { return has_fault(reset_counts, receiver); }

Duration Network::choose_latency() {
  const bool is_delayed = random_.is_one_in(conditions_.anomaly_period);
  return 50us + choose_duration(is_delayed ? 1s : conditions_.max_latency);
}

void Network::start_timer(const Node& node, std::weak_ptr<void> owner, Duration delay,
                          Callback callback) {
  auto run_callback = [owner = std::move(owner), callback = std::move(callback)] {
    if (!owner.expired()) callback();
  };
  events_.emplace(time_ + delay, Event{&node, &node, std::move(run_callback)});
}

void Network::send_reliably(const Node& sender, const Node& receiver, Callback deliver) {
  events_.emplace(time_ + choose_latency(), Event{&sender, &receiver, std::move(deliver)});
}

void Network::send_datagram(const Node& sender, const Node& receiver, size_t size,
                            Callback deliver) {
  if (sender.is_cut_from(receiver, size)) return;
  if (random_.is_one_in(conditions_.anomaly_period)) {
    if (random_.is_one_in(2)) return;
    send_reliably(sender, receiver, deliver);
  }
  send_reliably(sender, receiver, std::move(deliver));
}

void Network::retry_blocked_events() {
  for (Event& event : std::exchange(blocked_events_, {})) {
    send_reliably(*event.sender, *event.receiver, std::move(event.callback));
  }
}

void Network::run_event() {
  auto entry = events_.extract(events_.begin());
  time_ = entry.key();
  Event& event = entry.mapped();
  if (event.receiver->is_paused || event.sender->is_cut_from(*event.receiver)) {
    blocked_events_.push_back(std::move(event));
  } else {
    event.callback();
  }
}

void Network::write_trace(std::string_view source, std::string_view text) const {
  if (is_tracing()) write_trace_(fmt::format("{:9.3f} {:8} {}", time_ / 1.0ms, source, text));
}

void Network::count_event(std::string_view name) {
  const auto entry = event_counts_.find(name);
  ++(entry != event_counts_.end() ? entry->second : event_counts_[std::string(name)]);
}

void Network::record_check(const Result<void>& result) {
  if (check_result_ && !result) {
    check_result_ = make_error(EIO, "at {} ms: {}", time_ / 1ms, describe_error(result.error()));
  }
}

}  // namespace poolfs::replication_simulation
