"""Moves machine 2 of a Ring to a new address, whose server is number 3."""
import json

from harness.network import find_port_pair
from harness.waiting import wait_until


class Move:
    def __init__(self, ring):
        self.ring, self.old_port = ring, int(ring.machines[2].split(":")[1])
        ring.machines[2] = f"127.0.0.1:{find_port_pair()}"
        ring.url = "tcp://" + "+".join(ring.machines)

    def start_new_server(self):
        ring = self.ring
        ring.servers[3] = ring.start_process(
            "server3",
            "serve",
            ring.get_pool_path(3),
            *("--machines", ",".join(ring.machines), "--this-machine", ring.machines[2]),
            *("--size", "192M", "--max-hosts", "8", "--threads", "2", *ring.server_options),
        )

    def count_retirements(self):
        return self.ring.read_log("server2", 1000).count("can be stopped")

    def is_complete(self):
        status = self.ring.run_command("status", self.ring.url, "--json")
        ports = [
            int(replica["address"].split(":")[1])
            for member in json.loads(status.stdout or "{}").get("members", [])
            for replica in member["replicas"]
            if replica.get("role") in ("primary", "backup")
        ]
        return len(ports) == 6 and not {self.old_port, self.old_port + 1} & set(ports)

    def wait_for_completion(self, timeout):
        return wait_until(self.is_complete, timeout, interval=0.1)
