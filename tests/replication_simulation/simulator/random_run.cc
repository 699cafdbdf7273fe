#include "replication_simulation/simulator/random_run.h"

#include "pool/protocol/batch_codec.h"
#include "replication_simulation/simulator/recovery_checks.h"

namespace poolfs::replication_simulation {
namespace {

constexpr int kRoundCount = 3;
constexpr uint64_t kSmallStagedSize = 300;

ClusterOptions choose_options(uint64_t seed) {
  Random random(~seed);
  ClusterOptions options;
  options.layout.register_count = 1 + random.generate_below(4);
  options.layout.payload_size =
      random.is_one_in(16) ? kMinBulkSize : random.choose_value<size_t>({64, 256, 1024});
  options.replica.chunk_size = random.choose_value<uint64_t>({256, 1024, 4096});
  options.replica.max_sent_chunk_count = random.choose_value<uint64_t>({1, 2, 8});
  options.replica.max_backlog_size = random.choose_value<uint64_t>({100, 2000, 1 << 20});
  options.has_preferred_primary = random.is_one_in(2);
  options.arbiter_count = 1 + random.generate_below(2);
  options.hosts.resize(2 + random.generate_below(3));
  for (HostOptions& host : options.hosts) {
    host = {random.choose_value<Duration>({10ms, 40ms, 150ms}), !random.is_one_in(3)};
  }
  options.hosts.back().is_read_only = random.is_one_in(2);
  options.is_durable = seed >= kFirstDurableSeed;
  options.replica.max_serving_staged_size = random.choose_value<uint64_t>({0, 1000, 1 << 20});
  if (random.is_one_in(4)) options.replica.max_resumption_staged_size = kSmallStagedSize;
  return options;
}

// Each round begins with a redundant member, may start a move, and then has faults.
class RandomRun {
 public:
  RandomRun(uint64_t seed, TraceWriter write_trace)
      : cluster_(seed, choose_options(seed), std::move(write_trace)),
        is_durable_(seed >= kFirstDurableSeed),
        stages_whole_file_(choose_options(seed).replica.max_resumption_staged_size !=
                           kSmallStagedSize) {}

  Result<EventCounts> run_rounds() {
    for (int round = 0; round < kRoundCount; ++round) {
      ServerMachine* replaced_machine = TRY(begin_round());
      TRY(random_.is_one_in(2) ? run_single_fault() : run_overlapping_faults(false));
      if (replaced_machine != nullptr) TRY(remove_machine(*replaced_machine));
      if (is_durable_) TRY(run_power_losses());
      if (is_durable_) TRY(run_loss_of_primary_disk());
    }
    if (stages_whole_file_) TRY(run_loss_of_disk_after_restart());
    if (random_.is_one_in(2)) {
      TRY(check_final_failover(cluster_));
    } else {
      TRY(begin_round());
      TRY(run_overlapping_faults(true));
      TRY(check_safety_after_file_loss(cluster_));
    }
    return network_.get_event_counts();
  }

 private:
  // Returns the machine that a move replaces, or null.
  Result<ServerMachine*> begin_round() {
    auto [retained_machine, replaced_machine] = TRY(check_recovery(cluster_));
    if (!random_.is_one_in(3)) return nullptr;
    if (random_.is_one_in(2)) std::swap(retained_machine, replaced_machine);
    machines_.push_back(&cluster_.add_replica(retained_machine->get_address()));
    TRY(cluster_.run_for(400ms + network_.choose_duration(300ms)));
    return replaced_machine;
  }

  Result<void> remove_machine(ServerMachine& machine) {
    TRY(check_recovery(cluster_));
    network_.write_trace(machine.get_address(), "is removed");
    machine.stop_process();
    std::erase(machines_, &machine);
    return cluster_.wait_for_service(kMaxFailoverTime);
  }

  // Often stops just after a transition, since most states of the protocol are brief.
  Result<void> run_random_interval() {
    const size_t transition_count = random_.is_one_in(3) ? SIZE_MAX
                                                         : cluster_.get_transition_steps().size() +
                                                               1 + random_.generate_below(6);
    const Duration limit = random_.choose_value<Duration>({5ms, 100ms, 700ms, 1500ms});
    const Duration end_time = network_.get_time() + network_.choose_duration(limit);
    const auto is_done = [&] {
      return network_.get_time() >= end_time ||
             cluster_.get_transition_steps().size() >= transition_count;
    };
    return cluster_.run_until(is_done, limit, "the clock");
  }

  Fault inject_fault(bool may_lose_file) {
    ServerMachine& machine = *random_.choose_element(machines_);
    const std::span<const FaultKind> kinds = list_fault_kinds();
    const FaultKind* kind = nullptr;
    do {
      kind = &random_.choose_element(kinds);
    } while (kind->file != FileFault::kNone &&
             (!may_lose_file || !machine.has_replica() ||
              (kind->file == FileFault::kOld && has_restored_file_)));
    has_restored_file_ |= kind->file == FileFault::kOld;

    std::vector<FileContent>& old_files = old_files_[machine.get_address()];
    const FileContent old_file =
        old_files.empty() ? FileContent() : random_.choose_element(old_files);
    if (kind->process == ProcessFault::kKill && machine.has_intact_file()) {
      old_files.push_back(machine.get_file());
    }
    return {cluster_, *kind, machine, old_file};
  }

  Result<void> run_single_fault() {
    TRY(run_random_interval());
    has_restored_file_ = false;
    Fault fault = inject_fault(true);
    if (random_.is_one_in(2)) TRY(cluster_.wait_for_service(kMaxFailoverTime));
    TRY(run_random_interval());
    fault.repair_machine();
    return cluster_.wait_for_service(kMaxFailoverTime);
  }

  // Also while the member resumes, and while one replica has the only copy. No operator helps.
  Result<void> run_power_losses() {
    TRY(check_recovery(cluster_));
    for (uint64_t count = 1 + random_.generate_below(4); count != 0; --count) {
      if (random_.is_one_in(2)) random_.choose_element(machines_)->stop_process();
      TRY(run_random_interval());
      network_.count_event("all machines lose power");
      for (ServerMachine* machine : machines_) machine->stop_process();
      for (ServerMachine* machine : machines_) machine->start_process();
      TRY(run_random_interval());
    }
    return cluster_.wait_for_service(6s);
  }

  // The backup's own log must have every confirmed change.
  Result<void> run_loss_of_primary_disk() {
    TRY(check_recovery(cluster_));
    TRY(cluster_.run_for(network_.choose_duration(200ms)));
    const std::optional<RedundantPair> pair = cluster_.find_redundant_pair();
    if (!pair) return {};
    network_.count_event("a power loss destroys the primary's disk");
    for (ServerMachine* machine : machines_) machine->stop_process();
    pair->primary->replace_file({});
    for (ServerMachine* machine : machines_) machine->start_process();
    cluster_.promote_replica(machines_, true);
    return cluster_.wait_for_service(6s);
  }

  Result<void> run_loss_of_disk_after_restart() {
    TRY(check_recovery(cluster_));
    TRY(cluster_.run_for(network_.choose_duration(200ms)));
    const std::optional<RedundantPair> pair = cluster_.find_redundant_pair();
    if (!pair) return {};
    for (ServerMachine* machine : machines_) machine->stop_process();
    const bool has_arbiter = random_.is_one_in(2);
    for (ServerMachine* machine : machines_) {
      if (has_arbiter || machine->has_replica()) machine->start_process();
    }
    TRY(run_random_interval());
    ServerMachine& lost_machine = random_.is_one_in(2) ? *pair->primary : *pair->backup;
    Fault(cluster_, get_fault_kind("destroy"), lost_machine).repair_machine();
    for (ServerMachine* machine : machines_) machine->start_process();
    return check_survival_of_file_loss(cluster_, machines_);
  }

  // No server can detect that both files were restored from one time, and no promotion that the
  // only copy was. So at most one file returns old, and no promotion follows.
  Result<void> run_overlapping_faults(bool may_lose_files) {
    network_.set_conditions({random_.choose_value<Duration>({500us, 2ms, 30ms}),
                             random_.choose_value<uint64_t>({0, 0, 10, 100})});
    has_restored_file_ = false;
    std::list<Fault> faults;
    for (uint64_t count = 2 + random_.generate_below(6); count != 0 || !faults.empty();) {
      if (count != 0 && (faults.empty() || random_.is_one_in(faults.size() + 1))) {
        faults.push_back(inject_fault(may_lose_files));
        --count;
      } else {
        const auto fault = std::next(faults.begin(), random_.generate_below(faults.size()));
        fault->repair_machine();
        faults.erase(fault);
      }
      TRY(run_random_interval());
      if (random_.is_one_in(2) && !has_restored_file_) cluster_.promote_replica(machines_, false);
    }
    network_.set_conditions({});
    // Until each delayed message has arrived, and each timeout that it caused has expired.
    return cluster_.run_for(1500ms);
  }

  Cluster cluster_;
  const bool is_durable_;
  const bool stages_whole_file_;
  Network& network_ = cluster_.get_network();
  Random& random_ = network_.get_random();
  std::vector<ServerMachine*> machines_ = cluster_.list_machines();  // Except the removed ones.
  // By address: the file's content at each earlier end of a process.
  std::map<std::string, std::vector<FileContent>> old_files_;
  bool has_restored_file_ = false;  // In this round.
};

}  // namespace

Result<EventCounts> run_random_seed(uint64_t seed, TraceWriter write_trace) {
  return RandomRun(seed, std::move(write_trace)).run_rounds();
}

}  // namespace poolfs::replication_simulation
