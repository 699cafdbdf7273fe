#pragma once

#include <csignal>
#include <vector>

#include "common/os/mapped_memory.h"
#include "pool/mapped/pool_memory.h"
#include "simulation/backend/simulator.h"

namespace poolfs::simulation {

// The simulator's memory as a mapping, for the code that accesses a mapped pool without a batch.
// That code runs unchanged, and each of its word accesses is still a step of the scheduler.
//
// The mapping is inaccessible. SIGSEGV switches fibers, copies the page in, and lets one
// instruction run with the trap flag. SIGTRAP then copies the page out and protects it again. A
// plain copy is one step, and no store is buffered.
class TrappingView {
 public:
  TrappingView(Simulator& simulator, Process& process, uint64_t incarnation);
  TrappingView(const TrappingView&) = delete;
  TrappingView& operator=(const TrappingView&) = delete;
  ~TrappingView();

  // Becomes empty after a crash, so that the process falls back to batches, which fail.
  const PoolMemory& get_memory() const { return memory_; }

 private:
  static void handle_fault(int signal_number, siginfo_t* info, void* context);
  static void handle_trap(int signal_number, siginfo_t* info, void* context);

  bool contains(const std::byte* address) const;
  // Returns the simulator's bytes for the page at `offset`.
  std::span<std::byte> get_pool_page(size_t offset) const;
  void take_step(const uint8_t* instruction, size_t offset, bool is_store);
  void open_page(size_t offset);
  void close_pages();

  Simulator& simulator_;
  Process& process_;
  uint64_t incarnation_;
  MappedMemory mapping_;
  PoolMemory memory_;
  PoolOperation::Kind access_kind_ = PoolOperation::Kind::kFence;
  size_t access_offset_ = 0;
  std::vector<size_t> open_page_offsets_;
};

}  // namespace poolfs::simulation
