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
  if (event.result != ESTALE && event.result != EIO) return false;
  // The last heartbeat precedes the pause, so a pause somewhat below the lease can expire a host.
  const Time min_duration = context.history.parameters.lease_seconds * kSecond / 2;
  // A lock outlasts the outage of a server only within the lease.
  const bool uses_lock = event.kind == EventKind::kLock || event.kind == EventKind::kIncrement;
  return context.faults.has_fault(
      event.host, event.start_time, event.return_time, [&](const Event& fault) {
        return fault.kind == EventKind::kPause && (fault.host == event.host || uses_lock) &&
               fault.return_time - fault.invoke_time >= min_duration;
      });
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
