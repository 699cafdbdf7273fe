// The calls of run::Client, without the preloaded library.
#include <benchmark/benchmark.h>

#include <random>

#include "direct/test_client.h"

namespace poolfs::test {
namespace {

constexpr int kObjectCount = 10'000;
constexpr std::array<int64_t, 2> kObjectSizes = {4 << 10, 100 << 10};

std::string get_object_path(int64_t size, uint64_t number) {
  return fmt::format("cache/{}/{}", size, number % kObjectCount);
}

const Path& get_mount() {
  static const TestCluster cluster({}, {.host_count = 1, .size = "4G", .should_check_pool = false});
  static const Path mount = [] {
    run_poolfs_checked({"cache", "create", "--independent", cluster.get_mount(0) / "cache"});
    TestClient client(cluster.get_mount(0));
    for (const int64_t size : kObjectSizes) {
      std::filesystem::create_directory(cluster.get_mount(0) / fmt::format("cache/{}", size));
      for (int number = 0; number < kObjectCount; ++number) {
        client.publish_object(get_object_path(size, number), std::string(size, 'x'));
      }
    }
    return cluster.get_mount(0);
  }();
  return mount;
}

void look_up_random_object(TestClient& client, int64_t size) {
  static std::minstd_rand random(std::random_device{}());
  if (client.get_size(get_object_path(size, random())) != size) {
    throw std::runtime_error("a lookup has failed");
  }
}

void measure_miss(benchmark::State& state) {
  TestClient client(get_mount());
  for (uint64_t number = 0; state.KeepRunning(); ++number) {
    client.get_size(fmt::format("cache/4096/missing{}", number));
  }
}

void measure_hit(benchmark::State& state) {
  TestClient client(get_mount());
  while (state.KeepRunning()) look_up_random_object(client, state.range(0));
}

// From connect() to disconnect().
void measure_session(benchmark::State& state) {
  const Path& mount = get_mount();
  while (state.KeepRunning()) {
    TestClient client(mount);
    for (int64_t count = 0; count < state.range(1); ++count)
      look_up_random_object(client, state.range(0));
  }
}

const std::vector<int64_t> kSizes(kObjectSizes.begin(), kObjectSizes.end());

BENCHMARK(measure_miss)->Iterations(100'000);
BENCHMARK(measure_hit)->ArgNames({"size"})->ArgsProduct({kSizes})->Iterations(10'000);
BENCHMARK(measure_session)
    ->ArgNames({"size", "hits"})
    ->ArgsProduct({kSizes, {2, 1000}})
    ->Iterations(10);

}  // namespace
}  // namespace poolfs::test
