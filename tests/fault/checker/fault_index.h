#pragma once

#include <algorithm>
#include <cerrno>
#include <map>
#include <vector>

#include "history/history.h"

namespace poolfs::fault {

// The injected faults of a history, by host.
class FaultIndex {
 public:
  explicit FaultIndex(const History& history)
      : reconnect_timeout_(history.parameters.reconnect_timeout_seconds * kSecond) {
    for (const Event& event : history.events) {
      if (!is_fault(event)) continue;
      faults_.push_back(&event);
      faults_by_host_[event.host].push_back(&event);
    }
    std::ranges::sort(faults_, {}, &Event::invoke_time);
  }

  // Sorted by start time.
  const std::vector<const Event*>& get_faults() const { return faults_; }

  // True if a fault that satisfies `predicate` affected `host` at any time in [begin, end].
  template <typename Predicate>
  bool has_fault(uint16_t host, Time begin, Time end, Predicate predicate) const {
    const auto has_fault_of = [&](uint16_t target) {
      const auto faults = faults_by_host_.find(target);
      return faults != faults_by_host_.end() &&
             std::ranges::any_of(faults->second, [&](const Event* fault) {
               return fault->invoke_time <= end && fault->return_time >= begin && predicate(*fault);
             });
    };
    return has_fault_of(host) || has_fault_of(kAllHosts);
  }

  // True if `event` ran while a server may have been unreachable for the reconnect timeout.
  bool may_time_out(const Event& event) const {
    return has_fault(event.host, event.invoke_time, event.return_time, [&](const Event& fault) {
      // A host counts from the start of a wait, which can precede the fault.
      return fault.kind == EventKind::kPause &&
             std::min(fault.return_time, event.return_time) - fault.invoke_time >=
                 reconnect_timeout_ - kSecond;
    });
  }

  // True if no fault affected the host of `event` since its job started.
  bool is_survivor(const Event& event) const {
    return !has_fault(event.host, event.start_time, event.return_time,
                      [](const Event&) { return true; });
  }

  // True if `event` is a call of the random workload that got ENOSPC on a host without a fault.
  bool is_survivor_refusal(const Event& event) const {
    return event.result == ENOSPC && event.client < kFirstScriptedClient && is_survivor(event);
  }

 private:
  Time reconnect_timeout_;
  std::vector<const Event*> faults_;
  std::map<uint16_t, std::vector<const Event*>> faults_by_host_;
};

}  // namespace poolfs::fault
