#include "replication_simulation/simulator/simulated_ring.h"

#include "common/net/socket_address.h"
#include "tools/replicas/site_plan.h"

namespace poolfs::replication_simulation {
namespace {

constexpr Duration kApplyPeriod = 25ms;
constexpr Duration kTablePollPeriod = 500ms;
constexpr Duration kStatusTimeout = ReportOptions().timeout;

}  // namespace

std::string get_table_name(const std::string& address) {
  return get_replica_address(address, 0).value();
}

MachineTable make_first_table() {
  MachineTable table = make_initial_table({"server0", "server1"}, 1).value();
  table.pool_id = 1;
  return table;
}

TableFollower::TableFollower(SimulatedRing& ring, Network& network, ServerMachine& machine)
    : ring_(ring),
      network_(network),
      machine_(machine),
      file_index_(machine.get_address() == "server1" ? 1 : 0) {
  machine_.set_site_selector([this] { return select_site(); });
  handle_tick();
}

void TableFollower::merge_table(const MachineTable& table) {
  network_.record_check(table_.merge_table(table));
}

void TableFollower::lose_table() {
  table_ = make_first_table();
  table_.pool_id = 0;
}

void TableFollower::start_exchanges() {
  poll_tables();
  inform_partners();
  check_absence({});
}

void TableFollower::inform_partners() {
  const Node& node = machine_.get_node();
  network_.start_timer(node, callback_owner_, kPartnerPollPeriod, [this] { inform_partners(); });
  for (const std::string& partner : list_missing_partners(
           machine_.get_status().value_or(ReplicaStatus()), get_table_name(node.name), table_)) {
    ring_.exchange_table(
        node, callback_owner_, partner, {}, [=, this, &node](const MachineTable& reply) {
          if (reply.is_recorded()) return;
          network_.count_event("a primary sends its table");
          ring_.exchange_table(node, callback_owner_, partner, table_, [](const MachineTable&) {});
        });
  }
}

// The pool exists in every run, so each creation is a failure.
void TableFollower::check_absence(const std::set<uint64_t>& earlier_process_ids) {
  const auto schedule_check = [this](const std::set<uint64_t>& process_ids) {
    network_.start_timer(machine_.get_node(), callback_owner_,
                         process_ids.empty() ? Duration(kApplyPeriod) : kCreationDelay,
                         [this, process_ids] { check_absence(process_ids); });
  };
  if (table_.is_recorded() || machine_.get_address() != "server0") return schedule_check({});
  const auto handle_report = [=, this](const MemberReport& member) {
    const std::vector<std::string> machines = make_first_table().list_machines();
    std::vector<Result<MachineMessage>> replies;
    for (const std::string& name : machines)
      replies.emplace_back(MachineMessage{{.pool_id = ring_.get_follower(name).table_.pool_id}});
    const auto process_ids = check_absence_of_pool(machines, {&member, 1}, replies);
    if (process_ids == earlier_process_ids)
      network_.record_check(make_error(EEXIST, "server0 creates a second pool"));
    if (process_ids) network_.count_event("a machine finds no pool");
    schedule_check(process_ids.value_or(std::set<uint64_t>()));
  };
  ring_.fetch_report(machine_.get_node(), callback_owner_, table_.partitions[0], handle_report);
}

void TableFollower::poll_tables() {
  network_.start_timer(machine_.get_node(), callback_owner_, kTablePollPeriod,
                       [this] { poll_tables(); });
  if (!machine_.is_started()) return;
  const std::vector<std::string> machines = table_.list_machines();
  ring_.exchange_table(machine_.get_node(), callback_owner_,
                       network_.get_random().choose_element(machines), {},
                       std::bind_front(&TableFollower::merge_table, this));
}

// A ServerMachine has one address, whichever file index its replica has.
bool TableFollower::select_site() {
  if (table_.partitions.empty()) return true;
  const std::string name = get_table_name(machine_.get_address());
  if (!machine_.is_running() || !machine_.has_file()) {
    StoredPartitions files;
    if (machine_.has_file()) files[file_index_] = 0;
    const std::optional<ReplicaSite> site = select_local_site(table_, 0, name, files);
    if (!site) return false;
    file_index_ = site->file_index;
  }
  ReplicaAssignment assignment = plan_replica_assignment(table_, 0, {name, file_index_});
  assignment.peer_address = remove_port(assignment.peer_address);
  for (std::string& address : assignment.further_addresses) address = remove_port(address);
  machine_.set_assignment(assignment);
  return true;
}

void TableFollower::handle_tick() {
  network_.start_timer(machine_.get_node(), callback_owner_, kApplyPeriod,
                       [this] { handle_tick(); });
  if (!machine_.is_started() || table_.partitions.empty()) return;
  if (!machine_.is_running()) return machine_.start_process();
  if (!select_site()) return remove_replica();
  const ReplicaStatus status = *machine_.get_status();
  const bool is_candidate = status.is_leaving != 0 && status.is_idle();
  if (is_candidate && network_.get_time() < removal_time_) return;
  removal_time_ = network_.get_time() + kRemovalDelay;
  if (is_candidate) consider_removal(status);
}

void TableFollower::consider_removal(const ReplicaStatus& status) {
  const auto handle_report = [this, status](const MemberReport& member) {
    if (machine_.is_running() && machine_.get_status()->state_id == status.state_id &&
        machine_.get_status()->is_leaving != 0 &&
        can_remove_replica(status, get_table_name(machine_.get_address()), table_.partitions[0],
                           member)) {
      remove_replica();
    }
  };
  ring_.fetch_report(machine_.get_node(), callback_owner_, table_.partitions[0], handle_report);
}

void TableFollower::remove_replica() {
  machine_.remove_replica();
  network_.write_trace(machine_.get_address(), kRemovalEvent);
  network_.count_event(kRemovalEvent);
}

struct SimulatedRing::Poll {
  const Node& client;
  std::weak_ptr<void> owner;
  ReportHandler handle_report;
  std::vector<ReplicaSite> sites;  // The listed ones, and then the announced ones.
  size_t listed_count = sites.size();
  size_t next_index = 0;
  MemberReport report{};
};

SimulatedRing::SimulatedRing(Network& network, ServerMachines& machines) : network_(network) {
  for (auto& [address, machine] : machines) {
    if (machine.has_replica()) followers_.try_emplace(address, *this, network, machine);
  }
}

TableFollower& SimulatedRing::get_follower(const std::string& name) {
  return followers_.at(remove_port(name));
}

void SimulatedRing::fetch_report(const Node& client, const std::weak_ptr<void>& owner,
                                 const PartitionAssignment& assignment,
                                 ReportHandler handle_report) {
  continue_poll(std::make_shared<Poll>(
      Poll{client, owner, std::move(handle_report), assignment.list_sites()}));
}

// The first of the reply, its duplicate and the timeout continues the poll.
void SimulatedRing::continue_poll(const std::shared_ptr<Poll>& poll) {
  if (poll->next_index == poll->sites.size()) return poll->handle_report(poll->report);
  const auto handle_reply = [this, poll, index = poll->next_index](const Result<Frame>& reply) {
    if (poll->next_index != index) return;
    record_status(*poll, reply.and_then(decode_status));
    continue_poll(poll);
  };
  network_.start_timer(poll->client, poll->owner, kStatusTimeout,
                       [handle_reply] { handle_reply(make_error(ETIMEDOUT)); });
  get_follower(poll->sites[poll->next_index].machine)
      .get_machine()
      .receive_request(poll->client, poll->owner,
                       make_frame(FrameType::kStatusRequest, StatusRequest{.process_id = 1}),
                       handle_reply);
}

void SimulatedRing::record_status(Poll& poll, Result<ReplicaStatus> status) {
  const ReplicaSite site = poll.sites[poll.next_index++];
  if (status && get_follower(site.machine).get_file_index() != site.file_index)
    status = make_error(ECONNREFUSED);
  if (status) {
    status->file_index = static_cast<uint8_t>(site.file_index);
    // The other machines poll the port of the recorded table, and not the assumed one.
    if (!get_follower(site.machine).get_table().is_recorded()) status->peer_addresses.clear();
    for (std::string& address : status->peer_addresses) {
      const ReplicaSite peer{get_table_name(address), get_follower(address).get_file_index()};
      if (std::ranges::count(poll.sites, peer) == 0) poll.sites.push_back(peer);
      address = peer.get_address();
    }
  }
  if (status || poll.next_index <= poll.listed_count)
    poll.report.replicas.push_back({site.get_address(), status});
}

void SimulatedRing::exchange_table(const Node& client, const std::weak_ptr<void>& owner,
                                   const std::string& name, const MachineTable& table,
                                   const TableHandler& handle_reply) {
  TableFollower& follower = get_follower(name);
  const Node& server = follower.get_machine().get_node();
  network_.send_datagram(client, server, 0, [=, this, &client, &server, &follower] {
    if (!follower.get_machine().is_started()) return;
    follower.merge_table(table);
    network_.send_datagram(server, client, 0, [=, reply = follower.get_table()] {
      if (!owner.expired()) handle_reply(reply);
    });
  });
}

}  // namespace poolfs::replication_simulation
