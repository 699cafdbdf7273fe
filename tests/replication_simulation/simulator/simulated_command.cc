#include "replication_simulation/simulator/simulated_command.h"

namespace poolfs::replication_simulation {
namespace {

constexpr Duration kPollPeriod = 50ms;

}  // namespace

SimulatedCommand::SimulatedCommand(Cluster& cluster, SimulatedRing& ring, const Node& node,
                                   MachineTable table, MachineChange change)
    : cluster_(cluster),
      ring_(ring),
      node_(node),
      table_(std::move(table)),
      change_(std::move(change)) {
  publish_table();
}

void SimulatedCommand::publish_table() {
  Network& network = cluster_.get_network();
  const auto merge_reply = [this, &network](const MachineTable& reply) {
    network.record_check(received_table_.merge_table(reply));
  };
  for (const std::string& machine : table_.list_machines())
    ring_.exchange_table(node_, callback_owner_, machine, table_, merge_reply);
  network.start_timer(node_, callback_owner_, kPollPeriod, [this] { poll_replicas(); });
}

void SimulatedCommand::poll_replicas() {
  cluster_.get_network().record_check(table_.merge_table(received_table_));
  const Workload& workload = cluster_.get_workload();
  std::vector<Word> heads;
  while (heads.size() < workload.layout.register_count)
    heads.push_back(workload.checker.get_latest_head(heads.size()));
  ring_.fetch_report(node_, callback_owner_, table_.partitions[0],
                     [this, heads](const MemberReport& member) { take_step(member, heads); });
}

void SimulatedCommand::take_step(const MemberReport& member,
                                 const std::vector<Word>& confirmed_heads) {
  Network& network = cluster_.get_network();
  PartitionAssignment& assignment = table_.partitions[0];
  const PartitionAssignment earlier_assignment = assignment;
  if (assignment.is_moving()) {
    const MoveStep step = decide_move_step(table_, 0, member, change_);
    assignment = step.assignment;
    if (step.action == MoveAction::kReassign) {
      network.count_event(!assignment.is_moving() ? "a move drops its lost source"
                          : assignment.source == earlier_assignment.source
                              ? "a move reuses an earlier replica"
                              : "a move restores its source");
    }
    if (!assignment.is_moving() && !has_current_site(confirmed_heads))
      network.record_check(make_error(EIO, "no site of the table has every confirmed write"));
  } else if (const std::optional<ReplicaMove> move = plan_next_move(table_, change_)) {
    begin_move(table_, *move);
  } else {
    is_finished_ = is_settled(member, table_);
  }
  if (assignment != earlier_assignment)
    network.write_trace(node_.name, encode_machine_table(table_));
  if (!is_finished_) publish_table();
}

// `confirmed_heads` precede the report, since the replicas go on while that is under way.
bool SimulatedCommand::has_current_site(const std::vector<Word>& confirmed_heads) const {
  return std::ranges::any_of(table_.partitions[0].list_sites(), [&](const ReplicaSite& site) {
    const FileContent& file = ring_.get_follower(site.machine).get_machine().get_file();
    for (size_t index = 0; index < confirmed_heads.size() && !file.empty(); ++index) {
      const PoolOffset offset = cluster_.get_workload().layout.get_offset(index);
      if (file[to_integer(offset) / sizeof(Word)].value < confirmed_heads[index].value)
        return false;
    }
    return !file.empty();
  });
}

}  // namespace poolfs::replication_simulation
