#!/usr/bin/env python3
"""While the memory server is paused, stopping an AbortScope must end every wait of its thread.

The call is a sequential read of an immutable file. The control reads a mutable file.
"""

from harness.library_cluster import run_test

SOURCE = r"""
int main(int, char** arguments) {
  const pid_t server = atoi(arguments[2]);
  const bool is_control = arguments[3] == std::string("True");
  auto host = join_pool(arguments[1], {.reconnect_timeout = std::nullopt});
  const InodeNumber tree = REQUIRE(host->make_directory(kRoot, kRootInode, "tree", 0755)).inode;
  if (!is_control) REQUIRE(host->create_cache_tree(kRoot, tree, {.is_independent = true}));
  Bytes buffer = make_bytes(1 << 20, 1);
  {
    File file = REQUIRE(host->create_unnamed_file(kRoot, tree, 0644));
    for (int index = 0; index < 64; ++index) REQUIRE(file.append(kRoot, buffer));
    REQUIRE(file.publish(kRoot, tree, "object"));
  }
  File file = REQUIRE(host->open_at(kRoot, tree, "object", O_RDONLY));
  REQUIRE(file.read(kRoot, 0, buffer));
  kill(server, SIGSTOP);
  std::stop_source abort_source;
  std::atomic<bool> has_returned = false;
  std::jthread reader([&] {
    const AbortScope scope(abort_source.get_token());
    Result<size_t> result = buffer.size();
    for (uint64_t offset = buffer.size(); result && *result > 0; offset += buffer.size())
      result = file.read(kRoot, offset, buffer);
    printf("the last read returned %s\n", describe_result(result).c_str());
    has_returned = true;
  });
  std::this_thread::sleep_for(1s);
  if (has_returned) exit_program(2);
  abort_source.request_stop();
  for (int count = 0; count < 200 && !has_returned; ++count) std::this_thread::sleep_for(100ms);
  const bool is_blocked = !has_returned;
  kill(server, SIGCONT);
  reader = {};
  if (is_blocked)
    printf(
        "File::read() was still blocked 20 s after its AbortScope was stopped, and ended only when "
        "the server resumed\n");
  return is_blocked;
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "256M")
    program = cluster.build_program(SOURCE)
    return cluster.run_program(program, cluster.start_server(), cluster.server.pid, is_control)


run_test(find_violation)
