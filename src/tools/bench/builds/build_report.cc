#include "tools/bench/builds/build_report.h"

#include <nlohmann/json.hpp>

#include "common/units.h"

namespace poolfs::bench {
namespace {

constexpr std::array<std::string_view, kBuildRequestCount> kRequestNames = {
    "action_hit", "action_miss", "blob_read", "upload"};

double get_request_rate(const BuildReport& report) {
  uint64_t request_count = 0;
  for (const auto& latencies : report.statistics.latencies) request_count += latencies.get_count();
  return static_cast<double>(request_count) / report.measured_time.count();
}

std::string format_row(std::string_view name, const LatencyHistogram& latencies) {
  const auto get_milliseconds = [&](double fraction) {
    return latencies.get_quantile_microseconds(fraction) / 1e3;
  };
  return fmt::format("{:<12}{:>10}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, latencies.get_count(),
                     get_milliseconds(0.5), get_milliseconds(0.99), get_milliseconds(1));
}

nlohmann::ordered_json convert_to_json(const LatencyHistogram& latencies) {
  return {{"count", latencies.get_count()},
          {"p50_us", latencies.get_quantile_microseconds(0.5)},
          {"p99_us", latencies.get_quantile_microseconds(0.99)},
          {"max_us", latencies.get_quantile_microseconds(1)}};
}

}  // namespace

void BuildStatistics::merge_from(const BuildStatistics& other) {
  for (size_t request = 0; request < kBuildRequestCount; ++request) {
    latencies[request].merge_from(other.latencies[request]);
  }
  written_bytes += other.written_bytes;
  verified_bytes += other.verified_bytes;
  evicted_actions += other.evicted_actions;
  errors.merge_from(other.errors);
  wrong_answers.merge_from(other.wrong_answers);
}

std::vector<std::string> list_failures(const BuildReport& report) {
  std::vector<std::string> failures;
  const auto add_failure = [&](std::string_view kind, const FailureLog& log) {
    if (log.count == 0) return;
    failures.push_back(
        fmt::format("{} {}; the first: {}", log.count, kind, log.first_message.data()));
  };
  add_failure("wrong answers", report.statistics.wrong_answers);
  add_failure("errors", report.statistics.errors);
  return failures;
}

std::string format_text_report(const BuildReport& report) {
  const BuildStatistics& statistics = report.statistics;
  std::string text =
      fmt::format("{:<12}{:>10}{:>10}{:>10}{:>10}\n", "", "count", "p50 ms", "p99 ms", "max ms");
  text += format_row("build", report.build_times);
  for (size_t request = 0; request < kBuildRequestCount; ++request) {
    text += format_row(kRequestNames[request], statistics.latencies[request]);
  }
  return text + fmt::format(
                    "{:.0f} requests/s, {} written, {} verified, {} evicted actions, {} dropped "
                    "commits\n",
                    get_request_rate(report), format_size(statistics.written_bytes),
                    format_size(statistics.verified_bytes), statistics.evicted_actions,
                    report.dropped_commits);
}

std::string format_json_report(const BuildReport& report) {
  const BuildStatistics& statistics = report.statistics;
  nlohmann::ordered_json json = {{"passed", list_failures(report).empty()},
                                 {"builds", convert_to_json(report.build_times)},
                                 {"requests_per_second", get_request_rate(report)},
                                 {"written_bytes", statistics.written_bytes},
                                 {"verified_bytes", statistics.verified_bytes},
                                 {"evicted_actions", statistics.evicted_actions},
                                 {"dropped_commits", report.dropped_commits},
                                 {"errors", statistics.errors.count},
                                 {"wrong_answers", statistics.wrong_answers.count}};
  for (size_t request = 0; request < kBuildRequestCount; ++request) {
    json["requests"][kRequestNames[request]] = convert_to_json(statistics.latencies[request]);
  }
  return json.dump(2) + "\n";
}

}  // namespace poolfs::bench
