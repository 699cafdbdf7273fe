#include "history/event.h"

#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace poolfs::fault {
namespace {

std::string format_time(Time time) {
  return time == kNever ? "never" : fmt::format("{}.{:09}", time / kSecond, time % kSecond);
}

}  // namespace

bool is_fault(const Event& event) {
  return event.kind == EventKind::kKill || event.kind == EventKind::kPause;
}

bool is_publish(const Event& event) {
  return event.kind >= EventKind::kRename && event.kind <= EventKind::kExchange;
}

bool is_key_removal(const Event& event) {
  return event.kind == EventKind::kRename || event.kind == EventKind::kPut ||
         event.kind == EventKind::kEvict || event.kind == EventKind::kDelete;
}

bool is_listed_entry(const Event& event) {
  return event.kind >= EventKind::kListedToken && event.kind <= EventKind::kListedStray;
}

bool is_disconnection(int result) {
  // Over io_uring, a request that the kernel was handing to the dying daemon gets ECANCELED, or
  // EINTR from the copy of its payload. No signal interrupts a client.
  return result == ENOTCONN || result == ECONNABORTED || result == ECANCELED || result == EINTR;
}

bool has_unknown_outcome(const Event& event) {
  // A remote host that was fenced fails its unresolved requests with EIO, as does a timeout.
  // ECONNRESET stands for any failure of an HTTP connection.
  return event.result == kNoReply || event.result == EIO || event.result == ECONNRESET ||
         is_disconnection(event.result);
}

const char* get_kind_name(EventKind kind) {
  static constexpr std::array kNames = {"connect",
                                        "create",
                                        "fill",
                                        "rename",
                                        "rename-noreplace",
                                        "link",
                                        "put",
                                        "exchange",
                                        "recreate",
                                        "aborted-put",
                                        "get",
                                        "delete",
                                        "discard",
                                        "fetch",
                                        "touch",
                                        "reread",
                                        "evict",
                                        "advance",
                                        "probe",
                                        "write-block",
                                        "read-block",
                                        "lock",
                                        "increment",
                                        "list",
                                        "listed-token",
                                        "listed-key",
                                        "listed-temporary",
                                        "listed-stray",
                                        "kill",
                                        "pause"};
  static_assert(kNames.size() == static_cast<size_t>(EventKind::kPause) + 1);
  return kNames.at(static_cast<size_t>(kind));
}

std::string get_result_name(int result) {
  if (result == 0) return "ok";
  if (result == kNoReply) return "no reply";
  const char* name = strerrorname_np(result);
  return name != nullptr ? name : std::to_string(result);
}

std::string format_event(const Event& event) {
  return fmt::format("[{}, {}] host {} client {}: {} object {} value {:#x} size {} -> {}",
                     format_time(event.invoke_time), format_time(event.return_time), event.host,
                     event.client, get_kind_name(event.kind), event.object, event.value, event.size,
                     get_result_name(event.result));
}

}  // namespace poolfs::fault
