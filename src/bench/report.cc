#include "bench/report.h"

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

// Evictions are left out, as they are from --rate.
uint64_t count_mix_operations(const Statistics& statistics) {
  uint64_t count = 0;
  for (size_t operation = 0; operation < kEvict; ++operation) {
    count += statistics.latencies[operation].get_count();
  }
  return count;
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
  for (size_t operation = 0; operation < kOperationCount; ++operation) {
    const LatencyHistogram& latency = statistics.latencies[operation];
    if (latency.get_count() == 0) continue;
    text += fmt::format("{:<9}{:>11}{:>11.0f}", kOperationNames[operation], latency.get_count(),
                        get_rate(report, latency.get_count()));
    for (const double fraction : {0.5, 0.99, 0.999, 1.0}) {
      text += fmt::format("{:>11.1f}", latency.get_quantile_microseconds(fraction));
    }
    text += '\n';
  }
  return text +
         fmt::format(
             "{:.0f} operations/s without evictions, {} dropped; {} written, {} verified\n"
             "{} cross-client hits, {} of them from other runs; {} errors, {} wrong answers\n",
             get_rate(report, count_mix_operations(statistics)), statistics.dropped_operations,
             format_size(statistics.written_bytes), format_size(statistics.verified_bytes),
             statistics.cross_client_hits, statistics.cross_run_hits, statistics.errors.count,
             statistics.wrong_answers.count);
}

Json convert_statistics(const Report& report, const Statistics& statistics) {
  Json operations = Json::object();
  for (size_t operation = 0; operation < kOperationCount; ++operation) {
    const LatencyHistogram& latency = statistics.latencies[operation];
    operations[std::string(kOperationNames[operation])] = {
        {"count", latency.get_count()},
        {"per_second", get_rate(report, latency.get_count())},
        {"p50_us", latency.get_quantile_microseconds(0.5)},
        {"p99_us", latency.get_quantile_microseconds(0.99)},
        {"p999_us", latency.get_quantile_microseconds(0.999)},
        {"max_us", latency.get_quantile_microseconds(1)}};
  }
  return {{"operations", operations},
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

std::vector<std::string> list_failures(const Report& report) {
  std::vector<std::string> failures;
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
  const Workload& workload = report.workload;
  return text + fmt::format(
                    "total: {} directories x {} clients, {} loop, {} pattern, {} objects, {} s\n{}",
                    workload.directories.size() - workload.faulty_directories.size(),
                    workload.clients_per_directory, workload.rate > 0 ? "open" : "closed",
                    workload.pattern, workload.sizes, get_seconds(report),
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
  const Json document = {{"passed", list_failures(report).empty()},
                         {"duration_seconds", get_seconds(report)},
                         {"scheduled_rate", report.workload.rate},
                         {"pattern", report.workload.pattern},
                         {"sizes", report.workload.sizes},
                         {"clients_per_directory", report.workload.clients_per_directory},
                         {"total", convert_statistics(report, sum_healthy_directories(report))},
                         {"directories", directories}};
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace poolfs::bench
