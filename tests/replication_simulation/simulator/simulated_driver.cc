#include "replication_simulation/simulator/simulated_driver.h"

namespace poolfs::replication_simulation {
namespace {

// Removes the addresses, such as "server1", and the numbers.
std::string make_event_name(std::string description) {
  std::erase_if(description, [](char character) { return std::isdigit(character) != 0; });
  return description.substr(0, description.find(", and copied"));
}

}  // namespace

class SimulatedDriver::SocketStream final : public LogStream {
 public:
  explicit SocketStream(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}

  void append_bytes(std::span<const std::byte> bytes) override { socket_->send_all(bytes); }
  void set_busy(bool /*is_busy*/) override {}

 private:
  const std::shared_ptr<Socket> socket_;
};

SimulatedDriver::SimulatedDriver(const ReplicaConfiguration& configuration, Network& network,
                                 ServerMachines& machines, const Node& node, uint64_t& step_count)
    : ReplicaDriver(configuration, {}, nullptr),
      network_(network),
      machines_(machines),
      node_(node),
      step_count_(step_count) {}

void SimulatedDriver::run_step(const std::function<void(Replica&)>& step) {
  ++step_count_;
  visit_replica([&](Replica& replica) {
    step(replica);
    if (replica.has_join()) schedule_copy_step();
  });
}

void SimulatedDriver::schedule_copy_step() {
  if (std::exchange(is_copy_step_scheduled_, true)) return;
  network_.start_timer(node_, callback_owner_, network_.choose_duration(1ms), [this] {
    is_copy_step_scheduled_ = false;
    visit_replica([this](Replica& replica) {
      if (!replica.continue_join()) return;
      ++step_count_;
      schedule_copy_step();
    });
  });
}

void SimulatedDriver::send_request(const std::string& address, ByteBuffer request) {
  if (is_output_disabled_) return;
  const auto handle_reply = [this, address](const Result<Frame>& reply) {
    run_step([&](Replica& replica) {
      if (!reply) return replica.handle_failed_request(address);
      network_.record_check(replica.handle_reply(address, *reply));
    });
  };
  machines_.at(address).receive_request(node_, callback_owner_, std::move(request), handle_reply);
}

std::unique_ptr<LogStream> SimulatedDriver::open_log(const std::string& address, uint64_t log_id) {
  const std::shared_ptr<Socket> socket = machines_.at(address).accept_connection(node_, log_id);
  const auto receive_frame = [log_id, socket = socket.get()](Replica& replica) -> Result<void> {
    const std::optional<Frame> frame = TRY(socket->receive_frame());
    return frame ? replica.handle_acknowledgement(log_id, *frame) : Result<void>();
  };
  socket->set_handler([this, log_id, receive_frame, socket = socket.get()] {
    run_step([&](Replica& replica) {
      const Result<void> result = receive_frame(replica);
      if (result) return;
      if (result.error().code == EPROTO) network_.record_check(result);
      socket->close_socket();
      replica.handle_closed_log(log_id);
    });
  });
  return std::make_unique<SocketStream>(socket);
}

void SimulatedDriver::report_event(const std::string& description) {
  if (is_output_disabled_) return;
  network_.write_trace(node_.name, description);
  network_.count_event(make_event_name(description));
}

}  // namespace poolfs::replication_simulation
