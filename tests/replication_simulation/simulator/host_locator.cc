#include "replication_simulation/simulator/host_locator.h"

namespace poolfs::replication_simulation {
namespace {

constexpr Duration kStallTimeout = 100ms;
constexpr Duration kFastPollPeriod = 50ms;
constexpr Duration kStatusTimeout = 1s;

}  // namespace

HostLocator::HostLocator(Network& network, ServerMachines& machines, const Node& node,
                         const std::vector<std::string>& addresses, Callback on_new_primary)
    : network_(network),
      machines_(machines),
      node_(node),
      addresses_(addresses),
      on_new_primary_(std::move(on_new_primary)) {
  network_.start_timer(node_, callback_owner_, network_.choose_duration(kFastPollPeriod),
                       [this] { poll_servers(); });
}

bool HostLocator::is_stalled() const {
  return wait_start_time_ && network_.get_time() - *wait_start_time_ > kStallTimeout;
}

void HostLocator::poll_servers() {
  network_.start_timer(node_, callback_owner_, kFastPollPeriod, [this] { poll_servers(); });
  if (primary_ != nullptr && !is_stalled() && network_.get_time() - poll_time_ < kSlowPollPeriod) {
    return;
  }
  poll_time_ = network_.get_time();
  const ByteBuffer request =
      make_frame(FrameType::kStatusRequest, StatusRequest{.is_stalled = is_stalled()});
  for (const std::string& address : addresses_) {
    ServerMachine& machine = machines_.at(address);
    machine.receive_request(node_, callback_owner_, request, [&](const Result<Frame>& reply) {
      if (reply) handle_status(machine, decode_status(*reply).value());
    });
  }
}

void HostLocator::handle_status(ServerMachine& machine, const ReplicaStatus& status) {
  for (const std::string& address : status.peer_addresses) {
    if (std::ranges::count(addresses_, address) == 0) addresses_.push_back(address);
  }
  if (status.role == ReplicaRole::kBackup) {
    backup_ = &machine;
    backup_log_id_ = status.record.log_id;
  } else if (backup_ == &machine) {
    record_backup_failure();
  }
  const bool is_primary = status.role == ReplicaRole::kPrimary;
  const bool is_primary_silent = network_.get_time() - primary_status_time_ > kStatusTimeout;
  const bool is_preferred =
      primary_ == nullptr || status.record.term >= primary_term_ + (is_primary_silent ? 0 : 1);
  if (primary_ == &machine ? !is_primary : is_primary && is_preferred) {
    primary_ = is_primary ? &machine : nullptr;
    on_new_primary_();
  }
  if (primary_ == &machine) {
    primary_term_ = status.record.term;
    primary_status_time_ = network_.get_time();
  }
}

}  // namespace poolfs::replication_simulation
