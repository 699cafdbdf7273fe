#!/usr/bin/env python3
"""A host must survive reaching its limit of file descriptors. Calls and connections may fail
meanwhile.

A program that links the library has all its 1,024 descriptors in use for 3 s, and makes no call
meanwhile. The control uses 500. With --daemon, the host is a mount with a hard limit of 1,024,
whose two HTTP listeners have 300 idle clients each while 600 processes use `poolfs run`. Its
control has a third as many of each.
"""

import os
import resource
import socket
import sys
import time

from harness.library_cluster import run_test
from harness.network import find_free_port

DESCRIPTOR_LIMIT = 1024

SOURCE = r"""
#include <sys/resource.h>
int main(int, char** arguments) {
  if (const pid_t child = fork(); child != 0) {
    int status = 0;
    waitpid(child, &status, 0);
    if (WIFEXITED(status)) return WEXITSTATUS(status);
    printf("the program died of SIG%s\n", sigabbrev_np(WTERMSIG(status)));
    return 1;
  }
  const rlimit limit{1024, 1024};
  setrlimit(RLIMIT_NOFILE, &limit);
  auto host = join_pool(arguments[1]);
  std::vector<int> descriptors;
  for (int count = atoi(arguments[2]); count > 0; --count)
    descriptors.push_back(dup(STDOUT_FILENO));
  std::this_thread::sleep_for(3s);
  for (const int descriptor : descriptors) close(descriptor);
  REQUIRE(host->publish_file(kRoot, kRootInode, "file", 0644, make_bytes(10, 1)));
}
"""


READER_SOURCE = """
import os, sys, time
for _ in range(int(sys.argv[2])):
    if os.fork() == 0:
        try:
            for _ in range(20):
                os.stat(sys.argv[1])
                open(sys.argv[1]).read()
            time.sleep(5)
        finally:
            os._exit(0)
for _ in range(int(sys.argv[2])):
    os.wait()
"""


def check_daemon(cluster, client_count):
    token_path = os.path.join(cluster.directory, "token")
    with open(os.open(token_path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as output:
        output.write(os.urandom(16).hex())
    ports = find_free_port(), find_free_port()
    mount_point = cluster.start_mount(
        "host0",
        cluster.pool_path,
        "--http-listen",
        f"127.0.0.1:{ports[0]}",
        "--http-token-file",
        token_path,
        "--http-read-only-listen",
        f"127.0.0.1:{ports[1]}",
        descriptor_limit=DESCRIPTOR_LIMIT,
    )
    daemon = cluster.processes[-1]
    path = os.path.join(mount_point, "file")
    with open(path, "w") as output:
        output.write("content")
    time.sleep(0.5)
    connections = [
        socket.create_connection(("127.0.0.1", port), timeout=3)
        for port in ports
        for _ in range(client_count)
    ]
    cluster.run_command(
        "run", "--", sys.executable, "-S", "-c", READER_SOURCE, path, str(2 * client_count)
    )
    for connection in connections:
        connection.close()
    if daemon.poll() is None:
        return None
    with open(os.path.join(cluster.directory, "host0.log")) as log:
        print("".join(log.readlines()[-3:]), end="")
    return f"the mount daemon ended with status {daemon.returncode}"


def find_violation(cluster, is_control):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster.make_pool("--size", "64M")
    if "--daemon" in sys.argv:
        return check_daemon(cluster, 100 if is_control else 300)
    return cluster.run_program(
        cluster.build_program(SOURCE), cluster.pool_path, 500 if is_control else 1100
    )


run_test(find_violation)
