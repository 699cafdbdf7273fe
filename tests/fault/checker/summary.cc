#include "checker/summary.h"

#include <fmt/format.h>

#include <cerrno>

#include "checker/fault_index.h"

namespace poolfs::fault {
namespace {

// The job that `event` completes, or null.
const char* get_job_name(const Event& event) {
  if (event.client >= kFirstScriptedClient) return nullptr;
  if (event.kind == EventKind::kExchange) return nullptr;
  if (event.result == 0 && event.object >= kFirstGrpcKey) {
    if (event.kind == EventKind::kPut) return "grpc-put";
    if (event.kind == EventKind::kGet) return "grpc-get";
  }
  if (event.result == 0 && (event.kind == EventKind::kPut || event.kind == EventKind::kGet ||
                            event.kind == EventKind::kLock)) {
    return get_kind_name(event.kind);
  }
  if (is_publish(event) && (event.result == 0 || event.result == EEXIST)) return "publish";
  if (event.kind == EventKind::kTouch && event.result == 0) return "hit";
  if (event.kind == EventKind::kFetch && event.result == ENOENT) return "miss";
  return nullptr;
}

std::string format_latencies(std::vector<Time>& latencies) {
  std::ranges::sort(latencies);
  const auto get_milliseconds = [&](size_t percentile) {
    return static_cast<double>(latencies[(latencies.size() - 1) * percentile / 100]) / 1e6;
  };
  return fmt::format("p50 {:.2f} ms  p99 {:.2f} ms  max {:.1f} ms", get_milliseconds(50),
                     get_milliseconds(99), get_milliseconds(100));
}

}  // namespace

std::string summarize_history(const History& history) {
  const FaultIndex faults(history);
  std::map<std::string, std::vector<Time>> latencies;
  std::vector<Time> refusal_latencies;
  std::map<std::string, size_t> notable_counts;
  size_t call_count = 0;
  Time first_publish_time = kNever;
  Time last_publish_time = 0;
  for (const Event& event : history.events) {
    if (is_fault(event) || event.kind == EventKind::kList)
      ++notable_counts[get_kind_name(event.kind)];
    if (is_fault(event) || is_listed_entry(event)) continue;
    ++call_count;
    if (event.result != 0 && event.result != ENOENT && event.result != EEXIST) {
      ++notable_counts[fmt::format("{} {}", get_kind_name(event.kind),
                                   get_result_name(event.result))];
    }
    if (faults.is_survivor_refusal(event)) {
      refusal_latencies.push_back(event.return_time - event.invoke_time);
    }
    const char* job = get_job_name(event);
    if (job == nullptr || !faults.is_survivor(event)) continue;
    latencies[job].push_back(event.return_time - event.start_time);
    if (!is_publish(event)) continue;
    first_publish_time = std::min(first_publish_time, event.start_time);
    last_publish_time = std::max(last_publish_time, event.return_time);
  }

  const Time duration = std::max<Time>(last_publish_time - first_publish_time, 0);
  std::string text = fmt::format("  {} calls in {} s", call_count, duration / kSecond);
  for (const auto& [name, count] : notable_counts) text += fmt::format(", {}: {}", name, count);
  text += '\n';
  for (auto& [job, values] : latencies) {
    const Time rate = static_cast<Time>(values.size()) * kSecond / std::max<Time>(duration, 1);
    text += fmt::format("  survivors' {:<7} {:>6}/s  {}\n", job, rate, format_latencies(values));
  }
  if (!refusal_latencies.empty()) {
    text += fmt::format("  survivors' refused calls: {}  {}\n", refusal_latencies.size(),
                        format_latencies(refusal_latencies));
  }
  return text;
}

}  // namespace poolfs::fault
