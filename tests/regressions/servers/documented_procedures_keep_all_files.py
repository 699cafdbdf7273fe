#!/usr/bin/env python3
"""Each procedure of docs/operations/replication.md works twice in a row on one pool.

A file is saved after each step. Expected: a new mount reads all of them.
"""
import glob
import os
import shutil
import signal

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until


class ProcedureError(Exception):
    pass


class Operator:
    def __init__(self, network):
        self.network, self.machines, self.files = network, ["a", "b", "c"], {}

    def get_url(self):
        return self.network.get_ring_url(self.machines)

    def start_servers(self, nodes):
        for node in nodes:
            # A false failover would be a further failure.
            self.network.start_ring_server(
                node, self.machines, "--failover-timeout", "1h", size="96M"
            )

    def stop_servers(self, nodes, signal_number=signal.SIGTERM):
        for node in nodes:
            self.network.stop_server(node, signal_number)

    def list_files(self, node):
        return glob.glob(self.network.get_pool_path(node) + "*")

    def wait_for_primaries(self):
        """Until each member is redundant, and has its primary in the file `pool`."""

        def has_final_roles():
            members = self.network.get_members(self.get_url())
            roles = [
                [replica.get("role") for replica in member["replicas"][:2]]
                for member in members
                if member["is_redundant"]
            ]
            return roles == [["primary", "backup"]] * len(self.machines)

        if not wait_until(has_final_roles, 60):
            result = self.network.run_command("operator", "status", self.get_url())
            raise ProcedureError(result.stdout + result.stderr)

    def check_and_add_file(self, url):
        path = self.network.try_mount("host", url)
        if path is None:
            raise ProcedureError(self.network.read_log("host", 1))
        if {name: try_read_file(f"{path}/{name}") for name in os.listdir(path)} != self.files:
            raise ProcedureError("the files differ")
        name = f"file{len(self.files)}"
        self.files[name] = os.urandom(1 << 20)
        write_file(f"{path}/{name}", self.files[name])
        self.network.unmount_pool("host")

    def accept_files(self):
        for node in self.machines:
            result = self.network.run_local_command(
                "fsck", "--accept", "--force", self.network.get_pool_path(node)
            )
            if result.returncode != 0:
                raise ProcedureError(result)

    def start_and_wait(self, start_server):
        for node in self.machines:
            write_file(f"{self.network.directory}/{node}.log", b"")
            start_server(node)
            assert wait_until(lambda: "listening on" in self.network.read_log(node, 1000), 30)

    def start_and_promote(self):
        self.start_and_wait(lambda node: self.start_servers([node]))
        result = self.network.run_command("operator", "promote", self.get_url(), "--force")
        print(result.stdout + result.stderr)

    def kill_all_servers(self):
        for node in self.machines:
            self.network.servers[node].send_signal(signal.SIGSTOP)
            os.waitpid(self.network.servers[node].pid, os.WUNTRACED)
        self.stop_servers(self.machines, signal.SIGKILL)

    def reboot_machine(self):
        self.stop_servers(self.machines[:1])
        self.start_servers(self.machines[:1])

    def replace_machine(self):
        self.stop_servers(self.machines[:1], signal.SIGKILL)
        for path in self.list_files(self.machines[0]):
            os.unlink(path)
        self.start_servers(self.machines[:1])

    def replace_under_new_name(self):
        self.stop_servers(self.machines[1:2], signal.SIGKILL)
        self.machines[1] += "x"
        self.start_servers(self.machines[1:2])

    def move_off_machine(self):
        old_node = self.machines[2]
        self.machines[2] += "x"
        self.start_servers(self.machines[2:])
        self.wait_for_primaries()
        assert wait_until(
            lambda: self.network.read_log(old_node, 1000).count("can be stopped") == 2, 30
        )
        self.stop_servers([old_node])

    def restart_everything(self):
        self.stop_servers(self.machines)
        self.start_servers(self.machines)

    def return_to_one_copy_and_back(self):
        self.stop_servers(self.machines)
        self.accept_files()
        self.start_and_wait(self.network.start_single_server)
        self.check_and_add_file(self.get_url().replace("+", ","))
        self.stop_servers(self.machines)
        self.start_and_promote()

    def recover_from_lost_file(self):
        self.kill_all_servers()
        for path in self.list_files(self.machines[0]):
            os.unlink(path)
        self.start_and_promote()

    def recover_from_power_loss(self):
        self.kill_all_servers()
        for node in self.machines:
            for path in self.list_files(node):
                os.rename(shutil.copy(path, path + ".copy"), path)
        self.accept_files()
        self.start_and_promote()


def test(network, _):
    operator = Operator(network)
    operator.start_servers(operator.machines)
    operator.wait_for_primaries()
    operator.check_and_add_file(operator.get_url())
    for procedure in (
        operator.reboot_machine,
        operator.replace_machine,
        operator.replace_under_new_name,
        operator.move_off_machine,
        operator.restart_everything,
        operator.return_to_one_copy_and_back,
        operator.recover_from_lost_file,
        operator.recover_from_power_loss,
    ):
        for run_index in range(2):
            try:
                procedure()
                operator.wait_for_primaries()
                operator.check_and_add_file(operator.get_url())
            except ProcedureError as error:
                return f"run {run_index + 1} of {procedure.__name__}: {error}"
    result = network.run_command("operator", "fsck", operator.get_url())
    return result.stdout + result.stderr if result.returncode != 0 else None


run_test(test, timeout=280)
