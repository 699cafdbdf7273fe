#!/usr/bin/env python3
"""An AbortScope must end only its own call, with Error::is_outage, on a pool without faults.

Six threads of a library host rename files in a cache tree of a partitioned pool, each call with a
random deadline below 2 ms. Another thread holds a lock, and writes to that file. With --control the
deadline requests the stop of Caller::stop_token instead.
"""
from harness.library_cluster import run_test

PARTITION_COUNT = 4
SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2] == std::string_view("True");
  const auto host = join_pool(arguments[1]);
  const InodeNumber cache = REQUIRE(host->make_directory(kRoot, kRootInode, "cache", 0755)).inode;
  REQUIRE(host->create_cache_tree(kRoot, cache));
  File lock_file = REQUIRE(host->open_at(kRoot, kRootInode, "lock", O_CREAT | O_RDWR, 0644));
  REQUIRE(lock_file.set_lock(kRoot, {.type = LockType::kExclusive, .is_flock = true}, false));

  const auto rename_files = [&](const std::stop_token& thread_token, int thread_index) {
    std::minstd_rand random(thread_index + 1);
    while (!thread_token.stop_requested()) {
      const std::string source = std::to_string(random()), target = std::to_string(random());
      if (!host->publish_file(kRoot, cache, source, 0644, {})) continue;
      std::stop_source deadline;
      const std::jthread timer([&, delay = std::chrono::microseconds(random() % 2000)] {
        std::this_thread::sleep_for(delay);
        deadline.request_stop();
      });
      {
        const AbortScope scope(is_control ? std::stop_token() : deadline.get_token());
        const Caller caller{.stop_token = is_control ? deadline.get_token() : std::stop_token()};
        std::ignore = host->rename(caller, cache, source, cache, target);
      }
      if (!host->unlink(kRoot, cache, target)) std::ignore = host->unlink(kRoot, cache, source);
    }
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < 6; ++index) threads.emplace_back(rename_files, index);
  for (const double start_time = get_seconds(); get_seconds() < start_time + 40;) {
    if (const auto result = lock_file.write(kRoot, 0, make_bytes(1, 1)); !result) {
      printf("after %.1f s, the lock holder's write gives %s\n", get_seconds() - start_time,
             describe_result(result).c_str());
      exit_program(1);
    }
    std::this_thread::sleep_for(20ms);
  }
}
"""


def test_abort(cluster, is_control):
    program = cluster.build_program(SOURCE)
    cluster.make_pool("--size", "512M", "--max-hosts", "8", "--partitions", PARTITION_COUNT)
    addresses = [
        cluster.start_server(f"{cluster.pool_path}{index or ''}").removeprefix("tcp://")
        for index in range(PARTITION_COUNT)
    ]
    return cluster.run_program(program, "tcp://" + ",".join(addresses), is_control)


run_test(test_abort)
