// Checks that calls return, and without an error that nothing justifies.

#include <cerrno>

#include "checker/checks.h"

namespace poolfs::fault {
namespace {

bool are_concurrent(const Event& first, const Event& second) {
  return first.invoke_time <= second.return_time && second.invoke_time <= first.return_time;
}

bool is_ordinary_result(const Event& event) {
  switch (event.kind) {
    case EventKind::kRenameNoReplace:
    case EventKind::kLink:
      return event.result == 0 || event.result == EEXIST;
    case EventKind::kRecreate:
      return event.result == 0 || event.result == ENOTEMPTY;
    case EventKind::kGet:
    case EventKind::kDelete:
    case EventKind::kDiscard:
    case EventKind::kFetch:
    case EventKind::kEvict:
    case EventKind::kAdvance:
    case EventKind::kProbe:
    case EventKind::kListedKey:
      return event.result == 0 || event.result == ENOENT;
    default:
      return event.result == 0;
  }
}

// Reading and deleting must work on a full pool.
bool may_allocate(const Event& event) {
  return is_publish(event) || event.kind == EventKind::kCreate || event.kind == EventKind::kFill ||
         event.kind == EventKind::kAdvance || event.kind == EventKind::kWriteBlock;
}

// The intervals in which the directories of kRecreatedKey may be missing. After a call that failed,
// that lasts until the next one has created them.
std::vector<Event> find_directory_removals(const History& history) {
  std::vector<Event> removals;
  std::ranges::copy_if(history.events, std::back_inserter(removals),
                       [](const Event& event) { return event.kind == EventKind::kRecreate; });
  std::ranges::sort(removals, std::greater{}, &Event::invoke_time);
  Time creation_time = kNever;
  for (Event& removal : removals) {
    if (is_ordinary_result(removal)) creation_time = removal.return_time;
    removal.return_time = creation_time;
  }
  return removals;
}

bool may_lack_directory(const std::vector<Event>& removals, const Event& event) {
  const bool needs_directory =
      event.kind == EventKind::kRecreate || (is_publish(event) && event.kind != EventKind::kPut);
  return needs_directory && event.object == kRecreatedKey &&
         std::ranges::any_of(removals, [&](const Event& removal) {
           return removal.invoke_time != event.invoke_time && are_concurrent(removal, event);
         });
}

// mkdir reports a timeout as ENOMEM, and a GET that has sent its status closes the connection.
bool is_timeout_result(const Event& event) {
  return event.result == EIO || (event.result == ENOMEM && event.kind == EventKind::kRecreate) ||
         (event.result == ECONNRESET && event.kind == EventKind::kGet);
}

// True if a pause of `target`, which is a host or kAllHosts, overlaps the job of `event` and
// satisfies `predicate`. The pause of one client does not count.
bool has_pause(const CheckContext& context, const Event& event, uint16_t target, auto predicate) {
  return context.faults.has_fault(
      target, event.start_time, event.return_time, [&](const Event& fault) {
        return fault.kind == EventKind::kPause && fault.host == target && fault.object == 0 &&
               predicate(fault);
      });
}

// The last heartbeat precedes the pause, and one delayed poll adds up to a quarter of the lease to
// its age.
bool may_last_leases(const CheckContext& context, const Event& pause, int lease_count) {
  const Time lease = context.history.parameters.lease_seconds * kSecond;
  return pause.return_time - pause.invoke_time >= lease_count * lease - lease / 2;
}

bool may_be_expired(const CheckContext& context, const Event& event, uint16_t target) {
  return has_pause(context, event, target,
                   [&](const Event& pause) { return may_last_leases(context, pause, 1); });
}

bool may_be_fenced(const CheckContext& context, const Event& event) {
  constexpr int kLeasesBeforeRevocation = 10;
  return has_pause(context, event, event.host, [&](const Event& pause) {
    return may_last_leases(context, pause, pause.may_include_fence() ? 1 : kLeasesBeforeRevocation);
  });
}

// True if another call may have removed a file or directory while the job of `event` used it.
// Nobody removes a token, a block, a counter or another client's temporary file.
bool may_use_removed_file(const CheckContext& context, const Event& event) {
  if (event.kind < EventKind::kCreate || event.kind > EventKind::kEvict) return false;
  const bool uses_key = event.kind != EventKind::kCreate && event.kind != EventKind::kFill &&
                        event.kind != EventKind::kDiscard;
  return std::ranges::any_of(context.history.events, [&](const Event& other) {
    const bool may_remove =
        other.kind == EventKind::kRecreate ||
        (uses_key && is_key_removal(other) && (other.result == 0 || has_unknown_outcome(other)));
    return may_remove && &other != &event && other.object == event.object &&
           other.invoke_time <= event.return_time &&
           (other.return_time >= event.start_time || has_unknown_outcome(other));
  });
}

bool is_justified_by_fault(const CheckContext& context, const Event& event, Time connect_time) {
  if (event.result == kNoReply) {
    return context.faults.has_fault(event.host, event.invoke_time, kNever, [&](const Event& fault) {
      return fault.kind == EventKind::kKill && fault.object == event.client + 1U;
    });
  }
  if (is_timeout_result(event) && context.faults.may_time_out(event)) return true;
  const auto is_daemon_killed_since = [&](Time begin) {
    return context.faults.has_fault(event.host, begin, event.return_time, [&](const Event& fault) {
      return fault.kind == EventKind::kKill && fault.host == event.host && fault.object == 0;
    });
  };
  if (is_disconnection(event.result) || event.result == ECONNRESET) {
    return is_daemon_killed_since(connect_time);
  }
  // The kernel's fuse_dev_do_read() ends a request with EIO if SIGKILL interrupts its copy.
  if (event.result == EIO && is_daemon_killed_since(event.invoke_time)) return true;
  if (event.result == ESTALE) {
    return may_be_expired(context, event, event.host) && may_use_removed_file(context, event);
  }
  if (event.result != EIO) return false;
  if (may_be_fenced(context, event)) return true;
  if (event.kind == EventKind::kLock || event.kind == EventKind::kIncrement) {
    // A lock outlasts the outage of a server only within the lease.
    return may_be_expired(context, event, event.host) || may_be_expired(context, event, kAllHosts);
  }
  // HTTP reports ESTALE as status 503. An upload has no name, so it is freed like a removed file.
  return may_be_expired(context, event, event.host) &&
         (event.kind == EventKind::kPut ||
          (event.kind == EventKind::kGet && may_use_removed_file(context, event)));
}

}  // namespace

void check_errors(CheckContext& context) {
  const std::vector<Event> removals = find_directory_removals(context.history);
  Time connect_time = 0;
  for (const Event& event : context.history.events) {
    if (event.kind == EventKind::kConnect) connect_time = event.invoke_time;
    if (is_fault(event) || is_ordinary_result(event)) continue;
    if (event.result == ENOSPC) {
      if (context.history.parameters.allows_exhaustion && may_allocate(event)) continue;
      context.report(Promise::kCleanRefusal, "ENOSPC although the call needs no missing space",
                     {&event});
    } else if (event.result == ENOENT) {
      if (may_lack_directory(removals, event)) continue;
      context.report(Promise::kDurability, "a name that nobody removed is gone", {&event});
    } else if (!is_justified_by_fault(context, event, connect_time)) {
      context.report(Promise::kNonBlocking, "no fault of the caller's host justifies the result",
                     {&event});
    }
  }
}

void check_progress(CheckContext& context) {
  std::multimap<Time, const Event*> faults_by_begin;
  for (const Event* fault : context.faults.get_faults()) {
    if (fault->has_progress_interval()) faults_by_begin.emplace(fault->get_progress_begin(), fault);
  }
  for (const Event& event : context.history.events) {
    if (is_fault(event) || is_listed_entry(event) || event.kind == EventKind::kConnect ||
        event.kind == EventKind::kLock || event.client >= kFirstScriptedClient) {
      continue;
    }
    for (auto entry = faults_by_begin.lower_bound(event.invoke_time);
         entry != faults_by_begin.end() && entry->first < event.return_time; ++entry) {
      const Event& fault = *entry->second;
      if (event.return_time > fault.get_progress_end() && context.faults.is_survivor(event)) {
        context.report(Promise::kNonBlocking, "a call waited while another host had a fault",
                       {&fault, &event});
      }
    }
  }
}

void check_lock_progress(CheckContext& context) {
  const Time max_wait = context.history.parameters.lease_seconds * kSecond + kLockGracePeriod;
  for (const Event& event : context.history.events) {
    if (event.kind != EventKind::kLock) continue;
    for (const Event* fault : context.faults.get_faults()) {
      const Time begin = std::max(event.invoke_time, fault->invoke_time);
      const Time end = std::min(event.return_time, fault->return_time);
      if (end - begin > max_wait &&
          !context.faults.has_fault(event.host, begin, end, [](const Event&) { return true; })) {
        context.report(Promise::kNonBlocking, "a lock's waiter did not proceed after the lease",
                       {fault, &event});
      }
    }
  }
}

}  // namespace poolfs::fault
