#include "replication_simulation/simulator/faults.h"

namespace poolfs::replication_simulation {
namespace {

using enum ProcessFault;

constexpr auto kFaultKinds = std::to_array<FaultKind>({
    {"kill", kKill},
    // No peer is told that its connections have ended.
    {"crash", kKill, FileFault::kNone, kAllNodes, kAllNodes},
    {"pause", kPause},
    {"close-log", kCloseLog},
    {"cut-all", kNone, FileFault::kNone, kAllNodes, kAllNodes},
    {"cut-outbound", kNone, FileFault::kNone, kAllNodes, 0},
    {"cut-inbound", kNone, FileFault::kNone, 0, kAllNodes},
    {"cut-servers", kNone, FileFault::kNone, kServers, kServers},
    {"cut-replicas", kNone, FileFault::kNone, kReplicas, kReplicas},
    {"cut-replicas-outbound", kNone, FileFault::kNone, kReplicas, 0},
    {"cut-arbiters", kNone, FileFault::kNone, kArbiters, kArbiters},
    {"cut-hosts", kNone, FileFault::kNone, kHosts, kHosts},
    {"old-file", kKill, FileFault::kOld},
    {"empty-file", kKill, FileFault::kEmpty},
    {"destroy", kKill, FileFault::kEmpty, kAllNodes, kAllNodes},
    {"power-loss", kKill, FileFault::kDamaged, kAllNodes, kAllNodes},
    {"overwrite-file", kNone, FileFault::kOverwritten},
});

}  // namespace

std::span<const FaultKind> list_fault_kinds() { return kFaultKinds; }

const FaultKind& get_fault_kind(std::string_view name) {
  return kFaultKinds.at(std::ranges::find(kFaultKinds, name, &FaultKind::name) -
                        kFaultKinds.begin());
}

Fault::Fault(Cluster& cluster, const FaultKind& kind, ServerMachine& machine,
             const FileContent& old_file)
    : cluster_(cluster), kind_(kind), machine_(machine) {
  Node& node = machine.get_node();
  const std::string event = fmt::format("fault: {}", kind.name);
  cluster.get_network().write_trace(node.name, event);
  cluster.get_network().count_event(event);

  const auto add_links = [&](Node& other_node, NodeSet set) {
    if ((kind.blocked_receivers & set) != 0) cut_links_.emplace_back(&node, &other_node);
    if ((kind.blocked_senders & set) != 0) cut_links_.emplace_back(&other_node, &node);
  };
  for (Host& host : cluster.get_hosts()) add_links(host.get_node(), kHosts);
  for (auto& [address, other] : cluster.get_machines()) {
    if (&other != &machine)
      add_links(other.get_node(), other.has_replica() ? kReplicas : kArbiters);
  }
  add_to_cut_counts(1);

  if (kind.process == kKill) machine.stop_process();
  if (kind.process == kPause) node.is_paused = true;
  if (kind.process == kCloseLog) machine.close_received_logs();
  if (kind.file == FileFault::kOld) machine.replace_file(old_file);
  if (kind.file == FileFault::kEmpty) machine.replace_file({});
  if (kind.file == FileFault::kDamaged) machine.replace_file({}, true);
  if (kind.file == FileFault::kOverwritten) machine.overwrite_file();
}

void Fault::add_to_cut_counts(int increment) {
  constexpr std::array kCountsByMode = {&Node::cut_counts, &Node::reset_counts,
                                        &Node::size_limit_counts};
  const auto counts = kCountsByMode.at(static_cast<size_t>(kind_.cut_mode));
  for (const auto& [sender, receiver] : cut_links_) (sender->*counts)[receiver] += increment;
}

void Fault::repair_machine() {
  if (std::exchange(is_repaired_, true)) return;
  cluster_.get_network().write_trace(machine_.get_address(), fmt::format("repair: {}", kind_.name));
  add_to_cut_counts(-1);
  if (kind_.process == kKill) machine_.start_process();
  if (kind_.process == kPause) machine_.get_node().is_paused = false;
  cluster_.get_network().retry_blocked_events();
}

}  // namespace poolfs::replication_simulation
