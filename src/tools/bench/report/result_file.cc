#include "tools/bench/report/result_file.h"

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

namespace poolfs::bench {

using Json = nlohmann::json;

// The JSON library finds these conversions by argument-dependent lookup.
static void to_json(Json& json, const LatencyHistogram& histogram) {
  json = histogram.list_buckets();
}

static void from_json(const Json& json, LatencyHistogram& histogram) {
  for (const auto& [nanoseconds, count] : json.get<std::vector<LatencyHistogram::Bucket>>()) {
    histogram.record_latency(std::chrono::nanoseconds(nanoseconds), count);
  }
}

static void to_json(Json& json, const FailureLog& log) {
  json = {{"count", log.count}, {"first_message", log.first_message.data()}};
}

static void from_json(const Json& json, FailureLog& log) {
  log.record_failure(json.at("first_message").get<std::string>());
  log.count = json.at("count");
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statistics, latencies, written_bytes, verified_bytes,
                                   cross_client_hits, cross_run_hits, evicted_hits,
                                   dropped_operations, no_space_errors, errors, wrong_answers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimelineInterval, latencies, completed_count, error_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryReport, path, is_faulty, is_stalled, statistics)

namespace {

// The parameters that a report shows. All machines of a run have the same.
Json convert_workload(const Workload& workload) {
  return {{"machine_count", workload.machine_count},
          {"start_at", workload.start_unix_time},
          {"duration_ms", workload.duration.count()},
          {"rate", workload.rate},
          {"mix", workload.mix},
          {"pattern", workload.pattern},
          {"sizes", workload.sizes},
          {"clients", workload.clients_per_directory}};
}

Result<Report> load_result_file(const std::string& path) {
  std::ifstream file(path);
  if (!file) return make_system_error(path);
  Report report;
  Workload& workload = report.workload;
  try {
    const Json document = Json::parse(file);
    const Json& parameters = document.at("workload");
    workload.machine_count = parameters.at("machine_count");
    workload.start_unix_time = parameters.at("start_at");
    workload.duration = std::chrono::milliseconds(parameters.at("duration_ms").get<int64_t>());
    workload.rate = parameters.at("rate");
    workload.mix = parameters.at("mix");
    workload.pattern = parameters.at("pattern");
    workload.sizes = parameters.at("sizes");
    workload.clients_per_directory = parameters.at("clients");
    workload.machine_index = document.at("machine_index");
    document.at("directories").get_to(report.directories);
    document.at("timeline").get_to(report.timeline);
  } catch (const std::exception& error) {
    return make_error(EINVAL, "{} was not written by --output: {}", path, error.what());
  }
  if (workload.machine_index >= workload.machine_count ||
      workload.machine_count > kMaxMachineCount || workload.duration.count() <= 0 ||
      report.timeline.size() != get_interval_count(workload.duration)) {
    return make_error(EINVAL, "{}: machine_index, machine_count or duration_ms is invalid", path);
  }
  return report;
}

Result<void> check_same_run(const Workload& expected, const Workload& actual,
                            const std::string& expected_path, const std::string& actual_path) {
  const Json expected_parameters = convert_workload(expected);
  const Json actual_parameters = convert_workload(actual);
  for (const auto& [name, value] : actual_parameters.items()) {
    if (value == expected_parameters.at(name)) continue;
    return make_error(EINVAL, "{} and {} are of different runs: {} is {} and {}", expected_path,
                      actual_path, name, expected_parameters.at(name).dump(), value.dump());
  }
  return {};
}

}  // namespace

std::string format_result_file(const Report& report) {
  const Json document = {{"workload", convert_workload(report.workload)},
                         {"machine_index", report.workload.machine_index},
                         {"directories", report.directories},
                         {"timeline", report.timeline}};
  return document.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Result<Report> merge_result_files(const std::vector<std::string>& paths,
                                  const std::set<uint32_t>& faulty_machines) {
  Report merged;
  std::map<uint32_t, std::string> machine_paths;
  for (const std::string& path : paths) {
    Report report = TRY(load_result_file(path));
    if (machine_paths.empty()) merged.workload = report.workload;
    TRY(check_same_run(merged.workload, report.workload, paths.front(), path));
    const uint32_t machine_index = report.workload.machine_index;
    if (!machine_paths.emplace(machine_index, path).second) {
      return make_error(EINVAL, "{} and {} are both of machine {}", machine_paths[machine_index],
                        path, machine_index);
    }
    const bool is_faulty = faulty_machines.contains(machine_index);
    for (DirectoryReport& directory : report.directories) {
      directory.path = fmt::format("machine {}: {}", machine_index, directory.path);
      directory.is_faulty |= is_faulty;
      merged.directories.push_back(std::move(directory));
    }
    if (!is_faulty) merged.merge_timeline(report.timeline);
  }
  const uint32_t machine_count = merged.workload.machine_count;
  if (!faulty_machines.empty() && *faulty_machines.rbegin() >= machine_count) {
    return make_error(EINVAL, "--faulty {}: the machines have indices 0 to {}",
                      *faulty_machines.rbegin(), machine_count - 1);
  }
  for (uint32_t index = 0; index < machine_count; ++index) {
    if (machine_paths.contains(index) || faulty_machines.contains(index)) continue;
    merged.missing_machines.push_back(index);
  }
  return merged;
}

}  // namespace poolfs::bench
