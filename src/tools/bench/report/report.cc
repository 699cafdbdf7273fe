#include "tools/bench/report/report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/units.h"

namespace poolfs::bench {
namespace {

using Json = nlohmann::ordered_json;

Statistics sum_healthy_directories(const Report& report) {
  Statistics total;
  for (const DirectoryReport& directory : report.directories) {
    if (!directory.is_faulty) total.merge_from(directory.statistics);
  }
  return total;
}

// Returns the latencies of the operations before `end`.
LatencyHistogram merge_latencies(const Statistics& statistics, Operation end) {
  LatencyHistogram merged;
  for (size_t operation = 0; operation < end; ++operation) {
    merged.merge_from(statistics.latencies[operation]);
  }
  return merged;
}

// Evictions are left out, as they are from --rate.
uint64_t count_mix_operations(const Statistics& statistics) {
  return merge_latencies(statistics, kEvict).get_count();
}

struct DirectoryLatency {
  double p99_microseconds;
  std::string path;
};

// Sorts the directories that are not faulty by the p99 of all their operations.
std::vector<DirectoryLatency> rank_directories(const Report& report) {
  std::vector<DirectoryLatency> ranking;
  for (const DirectoryReport& directory : report.directories) {
    if (directory.is_faulty) continue;
    const LatencyHistogram latency = merge_latencies(directory.statistics, kEvict);
    ranking.push_back({latency.get_quantile_microseconds(0.99), directory.path});
  }
  std::ranges::sort(ranking, {}, &DirectoryLatency::p99_microseconds);
  return ranking;
}

double get_seconds(const Report& report) {
  return std::chrono::duration<double>(report.workload.duration).count();
}

double get_rate(const Report& report, uint64_t count) {
  return static_cast<double>(count) / get_seconds(report);
}

std::string format_statistics(const Report& report, const Statistics& statistics) {
  std::string text = fmt::format("{:<9}{:>11}{:>11}{:>11}{:>11}{:>11}{:>11}\n", "operation",
                                 "count", "per second", "p50 us", "p99 us", "p99.9 us", "max us");
  const auto append_row = [&](std::string_view name, const LatencyHistogram& latency) {
    if (latency.get_count() == 0) return;
    text += fmt::format("{:<9}{:>11}{:>11.0f}", name, latency.get_count(),
                        get_rate(report, latency.get_count()));
    for (const double fraction : {0.5, 0.99, 0.999, 1.0}) {
      text += fmt::format("{:>11.1f}", latency.get_quantile_microseconds(fraction));
    }
    text += '\n';
  };
  for (size_t operation = 0; operation < kOperationCount; ++operation) {
    append_row(kOperationNames[operation], statistics.latencies[operation]);
  }
  append_row("any store", merge_latencies(statistics, kHit));
  return text + fmt::format(
                    "{:.0f} operations/s without evictions, {} dropped; {} written, {} verified\n"
                    "{} cross-client hits, {} of them from other runs; {} found evicted; "
                    "{} errors, {} wrong answers\n",
                    get_rate(report, count_mix_operations(statistics)),
                    statistics.dropped_operations, format_size(statistics.written_bytes),
                    format_size(statistics.verified_bytes), statistics.cross_client_hits,
                    statistics.cross_run_hits, statistics.evicted_hits, statistics.errors.count,
                    statistics.wrong_answers.count);
}

int64_t get_interval_start(const Report& report, size_t index) {
  return static_cast<int64_t>(index) * get_interval_length(report.workload.duration).count();
}

std::string format_timeline(const Report& report) {
  std::string text = fmt::format("{:>6}{:>11}{:>8}", "second", "completed", "errors");
  for (const std::string_view name : kOperationClassNames) {
    text += fmt::format("{:>7} p99 us{:>11}", name, "max us");
  }
  for (size_t index = 0; index < report.timeline.size(); ++index) {
    const TimelineInterval& interval = report.timeline[index];
    text += fmt::format("\n{:>6}{:>11}{:>8}", get_interval_start(report, index),
                        interval.completed_count, interval.error_count);
    for (const LatencyHistogram& latency : interval.latencies) {
      text += fmt::format("{:>14.0f}{:>11.0f}", latency.get_quantile_microseconds(0.99),
                          latency.get_quantile_microseconds(1));
    }
  }
  return text + "\n\n";
}

Json convert_latency(const LatencyHistogram& latency) {
  return {{"count", latency.get_count()},
          {"p50_us", latency.get_quantile_microseconds(0.5)},
          {"p99_us", latency.get_quantile_microseconds(0.99)},
          {"p999_us", latency.get_quantile_microseconds(0.999)},
          {"max_us", latency.get_quantile_microseconds(1)}};
}

Json convert_timeline(const Report& report) {
  Json timeline = Json::array();
  for (const TimelineInterval& interval : report.timeline) {
    Json entry = {{"second", get_interval_start(report, timeline.size())},
                  {"completed", interval.completed_count},
                  {"errors", interval.error_count}};
    for (size_t index = 0; index < kOperationClassNames.size(); ++index) {
      entry[std::string(kOperationClassNames[index])] = convert_latency(interval.latencies[index]);
    }
    timeline.push_back(std::move(entry));
  }
  return timeline;
}

Json convert_statistics(const Report& report, const Statistics& statistics) {
  const auto convert_operation = [&](const LatencyHistogram& latency) {
    Json entry = convert_latency(latency);
    entry["per_second"] = get_rate(report, latency.get_count());
    return entry;
  };
  Json operations = Json::object();
  for (size_t operation = 0; operation < kOperationCount; ++operation) {
    operations[std::string(kOperationNames[operation])] =
        convert_operation(statistics.latencies[operation]);
  }
  return {{"operations", operations},
          {"any_store", convert_operation(merge_latencies(statistics, kHit))},
          {"operations_per_second", get_rate(report, count_mix_operations(statistics))},
          {"dropped_operations", statistics.dropped_operations},
          {"written_bytes", statistics.written_bytes},
          {"verified_bytes", statistics.verified_bytes},
          {"cross_client_hits", statistics.cross_client_hits},
          {"cross_run_hits", statistics.cross_run_hits},
          {"evicted_hits", statistics.evicted_hits},
          {"errors", statistics.errors.count},
          {"no_space_errors", statistics.no_space_errors},
          {"first_error", statistics.errors.first_message.data()},
          {"wrong_answers", statistics.wrong_answers.count},
          {"first_wrong_answer", statistics.wrong_answers.first_message.data()}};
}

}  // namespace

void Report::merge_timeline(std::span<const TimelineInterval> intervals) {
  timeline.resize(intervals.size());
  for (size_t index = 0; index < intervals.size(); ++index) {
    timeline[index].merge_from(intervals[index]);
  }
}

std::vector<std::string> list_failures(const Report& report) {
  std::vector<std::string> failures;
  failures.reserve(report.missing_machines.size());
  for (const uint32_t index : report.missing_machines) {
    failures.push_back(fmt::format("machine {} has no result file", index));
  }
  for (const DirectoryReport& directory : report.directories) {
    const auto add_failures = [&](const FailureLog& log, std::string_view kind) {
      if (log.count == 0) return;
      failures.push_back(fmt::format("{}: {} {}; the first: {}", directory.path, log.count, kind,
                                     log.first_message.data()));
    };
    add_failures(directory.statistics.wrong_answers, "wrong answers");
    if (directory.is_faulty) continue;
    add_failures(directory.statistics.errors, "errors");
    if (directory.is_stalled) failures.push_back(directory.path + ": an operation never returned");
  }
  return failures;
}

std::string format_text_report(const Report& report, bool has_directory_tables) {
  std::string text;
  for (const DirectoryReport& directory : report.directories) {
    if (!has_directory_tables && !directory.is_faulty) continue;
    text += fmt::format("{}{}{}\n{}\n", directory.path, directory.is_faulty ? " (faulty)" : "",
                        directory.is_stalled ? " (stalled)" : "",
                        format_statistics(report, directory.statistics));
  }
  if (!report.timeline.empty()) text += format_timeline(report);
  const std::vector<DirectoryLatency> ranking = rank_directories(report);
  if (ranking.size() > 1) {
    text += fmt::format("slowest: {}, with p99 {:.1f} us; the median directory has {:.1f} us\n",
                        ranking.back().path, ranking.back().p99_microseconds,
                        ranking[(ranking.size() - 1) / 2].p99_microseconds);
  }
  const Workload& workload = report.workload;
  return text + fmt::format(
                    "total: {} directories x {} clients, {} loop, {} pattern, {} objects, {} s\n{}",
                    ranking.size(), workload.clients_per_directory,
                    workload.rate > 0 ? "open" : "closed", workload.pattern, workload.sizes,
                    get_seconds(report),
                    format_statistics(report, sum_healthy_directories(report)));
}

std::string format_json_report(const Report& report) {
  Json directories = Json::array();
  for (const DirectoryReport& directory : report.directories) {
    Json entry = {{"path", directory.path},
                  {"is_faulty", directory.is_faulty},
                  {"is_stalled", directory.is_stalled}};
    entry.update(convert_statistics(report, directory.statistics));
    directories.push_back(std::move(entry));
  }
  Json document = {{"passed", list_failures(report).empty()},
                   {"duration_seconds", get_seconds(report)},
                   {"scheduled_rate", report.workload.rate},
                   {"pattern", report.workload.pattern},
                   {"sizes", report.workload.sizes},
                   {"clients_per_directory", report.workload.clients_per_directory},
                   {"total", convert_statistics(report, sum_healthy_directories(report))},
                   {"directories", directories}};
  if (const std::vector<DirectoryLatency> ranking = rank_directories(report); !ranking.empty()) {
    document["slowest"] = {{"path", ranking.back().path},
                           {"p99_us", ranking.back().p99_microseconds}};
  }
  if (!report.timeline.empty()) document["timeline"] = convert_timeline(report);
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace poolfs::bench
