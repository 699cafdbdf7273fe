#!/usr/bin/env python3
"""A toolchain is added, switched to and removed three times while four hosts run it without pause.
No job may fail or mix two versions, and the space must return each time. One host is paused during
the second removal, and one is killed before the third."""
import os
import shutil
import signal
import subprocess
import threading

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

JOB = 'root=$(readlink -e "$1/images/current")\n"$root/bin/cat" "$root/version" "$root/lib/version"'


class Host:
    def __init__(self, fixture, url, *options):
        self.root = fixture.mount_pool(url, *options)
        self.daemon = fixture.daemons[self.root]
        self.version = None
        self.failures = []
        self.is_stopped = False
        self.thread = threading.Thread(target=self.run_jobs, daemon=True)

    def run_jobs(self):
        while not self.is_stopped:
            job = subprocess.run(["sh", "-c", JOB, "sh", self.root], capture_output=True)
            versions = job.stdout.split()
            if job.returncode == 0 and len(versions) == 2 and versions[0] == versions[1]:
                self.version = int(versions[0])
            elif not self.is_stopped:
                self.failures.append(job)


def switch_to_version(fixture, url, hosts, version):
    text = b"%d\n" % version
    fixture.add_image(url, f"images/{version}", {
        "bin/cat": read_file(shutil.which("cat")), "version": text, "lib/version": text,
        "lib/large": bytes([version]) * 2**22})
    os.symlink(str(version), f"{hosts[0].root}/images/new")
    os.rename(f"{hosts[0].root}/images/new", f"{hosts[0].root}/images/current")


def wait_for_version(hosts, version):
    assert wait_until(lambda: all(host.version == version for host in hosts), 60), [
        (host.version, host.failures[:1]) for host in hosts]


def check_behaviour(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool"))
    hosts = [Host(fixture, url, *options) for options in [(), ("--allow-other",), (), ()]]
    fixture.create_image_directory(hosts[0].root)
    switch_to_version(fixture, url, hosts, 0)
    expected_block_count = fixture.count_live_blocks(url)
    for host in hosts:
        host.thread.start()
    wait_for_version(hosts, 0)
    running_hosts = list(hosts)
    for version in 1, 2, 3:
        old_path = f"images/{version - 1}"
        if version == 2:
            hosts[2].daemon.send_signal(signal.SIGSTOP)
        if version == 3:
            running_hosts.pop().is_stopped = True
            hosts[3].daemon.kill()
        switch_to_version(fixture, url, hosts, version)
        if version == 2:
            wait_for_version([hosts[0], hosts[1], hosts[3]], version)
            result = fixture.remove_image(url, old_path, "--idle", "1h", timeout="0")
            hosts[2].daemon.send_signal(signal.SIGCONT)
            if "uses the image" not in result.stderr:
                return f"the removal did not wait for the paused host: {result}"
        wait_for_version(running_hosts, version)
        result = fixture.remove_image(url, old_path)
        if not result.stdout.startswith("revoked" if version == 3 else "removed"):
            return f"the removal of {old_path} gave {result}"
        # The sizes of two extent trees can differ.
        if not wait_until(lambda: fixture.count_live_blocks(url) < expected_block_count + 8, 30):
            return f"the space of {old_path} did not return"
    for host in hosts:
        host.is_stopped = True
        host.thread.join()
        if host.failures:
            return f"{len(host.failures)} jobs failed, first {host.failures[0]}"
    return None


run_test(check_behaviour, timeout=280)
