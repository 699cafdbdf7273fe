#include "replication_simulation/simulator/host_locator.h"

#include "pool/remote/replicas/control_client.h"
#include "server/replication/replica.h"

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
                       [this] { handle_timer(); });
}

Duration HostLocator::get_stall_duration() const {
  return network_.get_time() - wait_start_time_.value_or(network_.get_time());
}

bool HostLocator::is_stalled() const { return get_stall_duration() > kStallTimeout; }

void HostLocator::record_backup_failure() {
  if (std::exchange(backup_log_id_, 0) != 0) poll_servers();
}

void HostLocator::handle_timer() {
  network_.start_timer(node_, callback_owner_, kFastPollPeriod, [this] { handle_timer(); });
  if (primary_ == nullptr || is_stalled() || network_.get_time() - poll_time_ >= kSlowPollPeriod)
    poll_servers();
}

void HostLocator::poll_servers() {
  poll_time_ = network_.get_time();
  for (const std::string& address : addresses_)
    poll_server(machines_.at(address), PollKind::kSmall);
}

// A poll whose predecessor has no reply uses a new connection, which needs both directions.
void HostLocator::poll_server(ServerMachine& machine, PollKind kind) {
  std::shared_ptr<PollConnection> connection = std::exchange(idle_connections_[&machine], {});
  if (!connection && machine.get_node().is_cut_from(node_)) return;
  if (!connection) connection = std::make_shared<PollConnection>();
  const std::string& address = machine.get_address();
  const auto is_pending = std::make_shared<bool>(kind == PollKind::kProbe);
  const auto end_probe = [this, &address, is_pending](const Result<ReplicaStatus>& status) {
    if (std::exchange(*is_pending, false)) probes_.record_probe(address, status);
  };
  if (*is_pending) {
    network_.start_timer(node_, callback_owner_, kControlTimeout,
                         [end_probe] { end_probe(make_error(ETIMEDOUT)); });
  }
  const auto handle_reply = [=, this, &machine](const Result<Frame>& reply) {
    const Result<ReplicaStatus> status = reply.and_then(decode_status);
    end_probe(status);
    const bool is_probe_due =
        kind == PollKind::kSmall && probes_.begin_probe(machine.get_address(), status,
                                                        get_stall_duration(), network_.get_time());
    if (!status) return;
    idle_connections_[&machine] = connection;
    handle_status(machine, *status);
    if (is_probe_due || (status->is_claim_deferred != 0 && kind == PollKind::kSmall))
      poll_server(machine, is_probe_due ? PollKind::kProbe : PollKind::kPadded);
  };
  const StatusRequest request{.is_stalled = is_stalled(),
                              .has_lost_probes = probes_.has_lost_probes(address)};
  machine.receive_request(node_, callback_owner_,
                          encode_status_request(request, kind != PollKind::kSmall), handle_reply,
                          connection);
}

void HostLocator::handle_status(ServerMachine& machine, const ReplicaStatus& status) {
  for (const std::string& address : status.peer_addresses) {
    if (std::ranges::count(addresses_, address) == 0) addresses_.push_back(address);
  }
  if (status.role == ReplicaRole::kBackup) {
    backup_ = &machine;
    backup_log_id_ = status.record.log_id;
  } else if (backup_ == &machine) {
    backup_log_id_ = 0;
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
