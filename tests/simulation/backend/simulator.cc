#include "simulation/backend/simulator.h"

namespace poolfs::simulation {

Simulator::Simulator(std::span<std::byte> memory, SimulatorOptions options)
    : memory_(memory),
      options_(std::move(options)),
      random_(Random(options_.seed).generate()),
      scheduler_(random_.generate(), options_.scheduler) {
  while (servers_.size() < options_.partitions.partition_count) {
    servers_.emplace_back(*this, servers_.size());
  }
  add_process("controller");
}

Simulator::~Simulator() { shut_down(); }

Process& Simulator::add_process(std::string name, uint32_t machine_index) {
  return *processes_.emplace_back(std::make_unique<Process>(*this, std::move(name), machine_index));
}

bool Simulator::run_fibers(uint64_t max_step_count) {
  const bool has_finished = scheduler_.run_fibers(max_step_count);
  for (const auto& process : processes_) process->drain_store_buffer();
  return has_finished;
}

void Simulator::shut_down() {
  options_.write_trace = nullptr;
  for (const auto& process : processes_) process->crash();
  run_fibers();
}

const Process* Simulator::find_incarnation_owner(uint64_t incarnation) const {
  const auto evidence = liveness_evidence_.find(incarnation);
  return evidence == liveness_evidence_.end() ? nullptr : evidence->second.owner;
}

void Simulator::write_trace_line(std::string_view text) {
  options_.write_trace(fmt::format("{:>7} {:<14} {}", scheduler_.get_step_count(),
                                   scheduler_.get_fiber_name(), text));
}

}  // namespace poolfs::simulation
