#!/usr/bin/env python3
"""Each command accepts a token from a pipe, which can be read only once. The control uses a file.
"""

from harness.files import read_file, write_file
from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    pool, address = fixture.create_pool("pool"), f"127.0.0.1:{find_free_port()}"
    write_file(fixture.get_path("token"), b"a token of more than thirty-two bytes")
    write_file(fixture.get_path("log"), b"")
    token = "token" if fixture.is_control else "<(cat token)"

    def start_command(arguments):
        script = f'exec "$0" {arguments} --token-file {token} 2>> log'
        return fixture.start_program(["bash", "-c", script, fixture.binary], cwd=fixture.directory)

    server = start_command(f"serve {pool} --listen {address} >> log")
    log_path = fixture.get_path("log")
    wait_until(lambda: server.poll() is not None or b"listening on" in read_file(log_path), 60)
    for command in ("status {}", "fsck {}", "export {} > pool.tar", "import {} < pool.tar"):
        if start_command(command.format("tcp://" + address)).wait() != 0:
            return f"{command.split()[0]} fails: {read_file(log_path)}"


run_test(check_behaviour)
