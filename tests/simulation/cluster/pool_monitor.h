// Watches every change of a simulated pool, so that a broken rule is reported at the access that
// breaks it, whether or not a wrong answer follows.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <unordered_set>

#include "format/words.h"

namespace poolfs::simulation {

class PoolMonitor {
 public:
  using HostObserver = std::function<void(const HostRecord& record)>;

  // `memory` is formatted. With `should_poison`, records and blocks are overwritten when they are
  // freed; without, a stale reference finds plausible content. `host_observer` receives each new
  // value of a host record.
  PoolMonitor(std::span<std::byte> memory, bool should_poison, HostObserver host_observer);

  // R1: no word holds the same 16 bytes twice.
  Result<void> observe_cas(PoolOffset offset, Word old_word, Word new_word);
  void forget_words() { word_hashes_.clear(); }
  // R1 and R10: a host stores only to its private areas and to the units that its workers reserve.
  Result<void> check_plain_store(uint64_t incarnation, PoolOffset offset, uint64_t length) const;

  const Layout& get_layout() const { return layout_; }
  std::string describe_offset(PoolOffset offset) const;

 private:
  uint64_t read_value(PoolOffset address) const;
  std::vector<WorkerIndex> list_owned_workers(HostIndex host) const;
  bool is_reserved(std::span<const WorkerIndex> workers, Heap heap, uint64_t unit) const;
  bool may_store(HostIndex host, PoolOffset offset, uint64_t length) const;
  void poison_units(Heap heap, uint64_t bitmap_index, uint64_t mask);

  std::span<std::byte> memory_;
  Layout layout_;
  bool should_poison_;
  HostObserver host_observer_;
  std::unordered_set<uint64_t> word_hashes_;
};

}  // namespace poolfs::simulation
