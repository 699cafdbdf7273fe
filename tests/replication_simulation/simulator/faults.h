// The faults of one machine.
#pragma once

#include "replication_simulation/simulator/cluster.h"

namespace poolfs::replication_simulation {

enum class ProcessFault : uint8_t { kNone, kKill, kPause, kCloseLog };
enum class FileFault : uint8_t { kNone, kOld, kEmpty, kDamaged, kOverwritten };

// Sets of the other nodes.
enum NodeSet : uint8_t {
  kReplicas = 1,
  kArbiters = 2,
  kServers = kReplicas | kArbiters,
  kHosts = 4,
  kAllNodes = kServers | kHosts,
};

// What happens to the messages of a cut link. See Node.
enum class CutMode : uint8_t { kDrop, kReset, kDropLarge };

struct FaultKind {
  const char* name = "";
  ProcessFault process = ProcessFault::kNone;
  FileFault file = FileFault::kNone;
  uint8_t blocked_receivers = 0;  // They receive nothing from the machine.
  uint8_t blocked_senders = 0;    // The machine receives nothing from them.
  CutMode cut_mode = CutMode::kDrop;
};

std::span<const FaultKind> list_fault_kinds();
const FaultKind& get_fault_kind(std::string_view name);

class Fault {
 public:
  // Injects the fault. `old_file` is for FileFault::kOld.
  Fault(Cluster& cluster, const FaultKind& kind, ServerMachine& machine,
        const FileContent& old_file = {});

  // Ends a pause and the cuts, and starts a killed process again. Later calls have no effect.
  void repair_machine();

 private:
  void add_to_cut_counts(int increment);

  Cluster& cluster_;
  const FaultKind& kind_;
  ServerMachine& machine_;
  std::vector<std::pair<Node*, Node*>> cut_links_;  // The senders and receivers.
  bool is_repaired_ = false;
};

}  // namespace poolfs::replication_simulation
