#!/usr/bin/env python3
"""An operation that keeps losing to other hosts must get priority and end, if one attempt takes
below 0.27 s.

A remote host calls resolve_paths() for 64 files. Another host overwrites each of them about once
per millisecond. The control overwrites only 3 of the files.
"""

from harness.library_cluster import run_test

SOURCE = r"""
constexpr int kFileCount = 64;
int main(int, char** arguments) {
  auto reader = join_pool(arguments[1]);
  auto writer = join_pool(arguments[2]);
  const int written_count = atoi(arguments[3]);
  std::vector<std::string> paths;
  std::vector<File> files;
  for (int index = 0; index < kFileCount; ++index) {
    paths.push_back("log" + std::to_string(index));
    files.push_back(
        REQUIRE(writer->open_at(kRoot, kRootInode, paths.back(), O_CREAT | O_RDWR, 0644)));
  }
  double start_time = get_seconds();
  REQUIRE(reader->resolve_paths(kRoot, {kRootInode, paths}));
  printf("without writers, the first call takes %.1f ms\n", (get_seconds() - start_time) * 1000);
  std::vector<std::jthread> threads;
  for (int index = 0; index < written_count; ++index) {
    threads.emplace_back([&file = files[index]](std::stop_token stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms))
        REQUIRE(file.write(kRoot, 0, make_bytes(100, 1)));
    });
  }
  std::this_thread::sleep_for(200ms);
  std::stop_source stop_source;
  std::jthread timer([&](std::stop_token stop_token) {
    for (int count = 0; count < 300 && !stop_token.stop_requested(); ++count)
      std::this_thread::sleep_for(100ms);
    stop_source.request_stop();
  });
  start_time = get_seconds();
  const auto result =
      reader->resolve_paths({.stop_token = stop_source.get_token()}, {kRootInode, paths});
  const double duration = get_seconds() - start_time;
  threads.clear();
  printf("beside %d writers, the call %s after %.2f s and %lu retries\n", written_count,
         stop_source.stop_requested() ? "had not ended" : "ended", duration,
         reader->get_counter(Counter::kRetries));
  return stop_source.stop_requested();
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "256M")
    program = cluster.build_program(SOURCE)
    return cluster.run_program(
        program, cluster.start_server(), cluster.pool_path, 3 if is_control else 64
    )


run_test(find_violation)
