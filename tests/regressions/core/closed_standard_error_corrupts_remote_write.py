#!/usr/bin/env python3
"""A library program's output to its closed standard error must not reach the memory server.

The program closes descriptor 2, joins a tcp:// pool, and writes 1 MiB at a time while a thread
writes a log line to stderr every 20 ms. A second process reads the file after the first mismatch.
The script runs in its own network namespace, whose loopback has an MTU of 1500 and 1 Gbit/s.
In the control, descriptor 2 is a log file.
"""

import ctypes
import subprocess
import sys

from harness.library_cluster import run_test
from harness.verdict import SetupError

CLONE_NEWNET = 0x40000000

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2] == std::string("True");
  signal(SIGPIPE, SIG_IGN);
  close(STDERR_FILENO);
  if (is_control) open(arguments[3], O_WRONLY | O_CREAT, 0600);
  auto host = join_pool(arguments[1]);
  File file = REQUIRE(host->open_at(kRoot, kRootInode, "file", O_RDWR | O_CREAT, 0644));
  std::jthread logger([](std::stop_token stop_token) {
    while (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(20ms);
      fputs("a log line of the program\n", stderr);
    }
  });
  std::mt19937 generator;
  Bytes content(1 << 20), actual(content.size());
  for (std::byte& value : content) value = std::byte(generator());
  int write_count = 0;
  for (const double deadline = get_seconds() + 15; get_seconds() < deadline;) {
    if (!file.write(kRoot, 0, content)) continue;
    ++write_count;
    const auto result = file.read(kRoot, 0, actual);
    if (result ? actual == content : result.error().is_outage) continue;
    printf("write %d has succeeded, but the next read gives %s\n", write_count,
           result ? "other bytes" : describe_result(result).c_str());
    exit_program(1);
  }
  printf("%d writes were read back\n", write_count);
  exit_program(0);
}
"""


def find_violation(cluster, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SetupError("cannot create a network namespace")
    for command in (
        "ip link set lo up mtu 1500",
        "tc qdisc add dev lo root tbf rate 1gbit burst 128k latency 5ms",
    ):
        subprocess.run(command.split(), check=True)
    cluster.make_pool(
        "--size", "512M", *(["--no-checksums"] if "--no-checksums" in sys.argv else [])
    )
    url = cluster.start_server()
    program = cluster.build_program(SOURCE)
    violation = cluster.run_program(program, url, is_control, f"{cluster.directory}/program.log")
    if not violation:
        return None
    try:
        with open(f"{cluster.start_mount('host1', url)}/file", "rb") as file:
            outcome = f"the log line at offset {file.read().find(b'a log line')}"
    except OSError as error:
        outcome = str(error)
    return f"{violation}; a mount reads {outcome}"


run_test(find_violation)
