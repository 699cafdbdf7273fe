#!/usr/bin/env python3
"""A file that a host opens after it has resumed from a pause must stay readable when another host
removes it.

The pause exceeds the lease, and ends before the open begins. The control's pauses are shorter than
the lease.
"""

from harness.library_cluster import run_test

SOURCE = r"""
#include <sys/mman.h>
#include <sys/prctl.h>
enum Phase { kStarting, kIdle, kOpenRequested, kOpened, kReadRequested };
struct SharedState {
  std::atomic<Phase> phase;
  std::atomic<int> error_code;
};

[[noreturn]] void run_reader(const char* location, SharedState& state) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // With one CPU, the caller's thread can run before the heartbeat thread after a pause.
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(sched_getcpu(), &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
  auto host = join_pool(location);
  for (Bytes buffer(10);;) {
    state.phase = kIdle;
    while (state.phase != kOpenRequested) {
    }
    File file = REQUIRE(host->open_at(kRoot, kRootInode, "file", O_RDONLY));
    state.phase = kOpened;
    while (state.phase != kReadRequested) {
    }
    const auto result = file.read(kRoot, 0, buffer);
    state.error_code = result ? 0 : result.error().code;
  }
}

int main(int, char** arguments) {
  const bool is_control = arguments[2] == std::string("True");
  auto& state = *new (
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) SharedState{};
  const pid_t reader = fork();
  if (reader == 0) run_reader(arguments[1], state);
  alarm(78);
  auto host = join_pool(arguments[1]);
  while (state.phase != kIdle) {
  }
  int round_count = 0, failure_count = 0;
  for (const double deadline = get_seconds() + (is_control ? 20 : 70);
       get_seconds() < deadline && failure_count < 2; ++round_count) {
    REQUIRE(host->publish_file(kRoot, kRootInode, "file", 0644, make_bytes(10, 1)));
    const uint64_t old_expiry_count = host->get_counter(Counter::kExpiredHosts);
    kill(reader, SIGSTOP);
    do std::this_thread::sleep_for(5ms);
    while (!is_control && host->get_counter(Counter::kExpiredHosts) == old_expiry_count);
    const uint64_t expiry_count = host->get_counter(Counter::kExpiredHosts);
    state.phase = kOpenRequested;
    kill(reader, SIGCONT);
    while (state.phase != kOpened) {
    }
    REQUIRE(host->unlink(kRoot, kRootInode, "file"));
    REQUIRE(host->reclaim_space(ReclaimScope::kOrphans));
    state.phase = kReadRequested;
    while (state.phase != kIdle) {
    }
    if (state.error_code != 0 && host->get_counter(Counter::kExpiredHosts) == expiry_count) {
      printf("round %d: the read gives %s\n", round_count, strerrorname_np(state.error_code));
      ++failure_count;
    }
    std::this_thread::sleep_for(40ms);
  }
  kill(reader, SIGKILL);
  waitpid(reader, nullptr, 0);
  host->run_maintenance();
  host.reset();
  printf("in %d of %d rounds, a file that was opened after the pause was freed while it was open\n",
         failure_count, round_count);
  return failure_count > 0;
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "64M", "--lease", "0.2s")
    return cluster.run_program(cluster.build_program(SOURCE), cluster.pool_path, is_control)


run_test(find_violation)
