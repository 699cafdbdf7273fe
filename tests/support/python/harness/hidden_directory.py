"""Evicts the kernel's entry of the hidden directory in which a daemon looks up nodes."""
import re

from harness.mounts import drop_unused_entries
from harness.network import send_request
from harness.waiting import wait_or_fail


def drop_hidden_directory(mount_point, metrics_port):
    """Returns once the daemon has handled the asynchronous FORGET. The mount must have answered a
    request, and have no other entry.
    """

    def try_drop_entry():
        drop_unused_entries(mount_point)
        _, metrics = send_request(metrics_port, "GET", "/metrics")
        return re.search(rb'_count{operation="(batch_)?forget"} [1-9]', metrics)

    wait_or_fail(try_drop_entry, 30, "the FORGET of the hidden directory")
