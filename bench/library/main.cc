#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <map>

#include "benchmarks.h"

namespace poolfs::bench {
namespace {

Result<void> run_in_scratch_directory(const std::function<Result<void>(const Settings&)>& benchmark,
                                      Settings settings) {
  std::string path = settings.scratch_directory / "poolfs-library-bench-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) return make_system_error(path);
  settings.scratch_directory = path;
  Result<void> result = benchmark(settings);
  std::filesystem::remove_all(path);
  return result;
}

int run_program(int argument_count, char** arguments) {
  std::string pool_path;
  uint64_t file_count = 10'000;
  const std::map<std::string, std::function<Result<void>(const Settings&)>> benchmarks = {
      {"publish", measure_publish},
      {"scaling", measure_scaling},
      {"race", measure_race},
      {"table", measure_table},
      {"sequential", measure_sequential_io},
      {"random", measure_random_io},
      {"costs", measure_costs},
      {"full", measure_full_pool},
      {"listing", measure_listings},
      {"memory", measure_memory},
      {"eviction-scale",
       [&](const Settings& settings) { return measure_eviction_scale(settings, file_count); }},
      {"eviction",
       [&](const Settings& settings) {
         return measure_remote_eviction(settings, file_count, /*fills_pool=*/false);
       }},
      {"eviction-pressure",
       [&](const Settings& settings) {
         return measure_remote_eviction(settings, file_count, /*fills_pool=*/true);
       }},
      {"capacity", [&](const Settings&) { return measure_capacity(pool_path, file_count); }}};

  Settings settings;
  settings.scratch_directory = "/dev/shm";
  std::vector<std::string> names;
  CLI::App program("Measures the poolfs library against tmpfs and memcpy");
  program.footer("Example:\n  poolfs_library_bench publish --hosts 1 --quick");
  program.add_option("BENCHMARK", names)->required()->check(CLI::IsMember(benchmarks));
  program.add_option("--directory", settings.scratch_directory, "A tmpfs for pools and files")
      ->capture_default_str();
  program.add_option("--seconds", settings.seconds, "Length of each timed measurement")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  program.add_flag("--quick", settings.is_quick, "Use smaller pools and files");
  program.add_flag("--write-back", settings.has_write_back,
                   "Write back cache lines, as on a DAX device");
  program
      .add_option("--hosts", settings.host_counts,
                  "For publish, scaling, race and listing: host counts")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(1, 1024));
  program.add_option("--pool", pool_path, "For capacity: a new pool, which keeps the files");
  program.add_option("--files", file_count, "For capacity and eviction: the number of files")
      ->check(CLI::Range(10, 1'000'000'000))
      ->capture_default_str();
  CLI11_PARSE(program, argument_count, arguments);

  for (const std::string& name : names) {
    const Result<void> result = run_in_scratch_directory(benchmarks.at(name), settings);
    if (!result) {
      fmt::print(stderr, "{}: {}\n", name, describe_error(result.error()));
      return EXIT_FAILURE;
    }
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace poolfs::bench

int main(int argc, char** argv) {
  try {
    return poolfs::bench::run_program(argc, argv);
  } catch (const std::exception& error) {
    std::ignore = std::fprintf(stderr, "poolfs_library_bench: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
