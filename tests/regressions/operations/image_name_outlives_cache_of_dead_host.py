#!/usr/bin/env python3
"""A host that was declared dead still resolves the names that its kernel has cached. So no other
host may see such a name absent or reused, until that kernel has forgotten it."""
import errno
import os
import signal

from harness.files import get_stat_errno, read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def get_host_index(fixture, url, mount_point):
    process_id = fixture.daemons[mount_point].pid
    return next(h["index"] for h in fixture.get_status(url)["hosts"] if h["pid"] == process_id)


def revoke_image(fixture, url, observer, victim, name, fail_host):
    fixture.add_image(url, f"images/{name}", {"file": b"content"})
    assert read_file(f"{victim}/images/{name}/file") == b"content"
    host_index = get_host_index(fixture, url, victim)
    fail_host(fixture.daemons[victim])
    fixture.run_command("fence", url, str(host_index), check=False)
    result = fixture.remove_image(url, f"images/{name}")
    assert result.returncode == 0, result
    os.close(os.open(f"{victim}/images/{name}/file", os.O_PATH))  # This sends no request.
    observed_errno = get_stat_errno(f"{observer}/images/{name}")
    if observed_errno != errno.ESTALE:
        return f"the dead host resolves {name}, but another one gets errno {observed_errno}"
    source = fixture.get_path(f"empty-{name}")
    os.mkdir(source)
    result = fixture.run_command("image", "add", url, f"images/{name}", source, check=False)
    if "a revoked image still has that name" not in result.stderr:
        return f"adding {name} again gave {result}"
    return None


def check_behaviour(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool"))
    observer, victim, second_victim = (fixture.mount_pool(url) for _ in range(3))
    fixture.create_image_directory(observer)

    def pause_daemon(daemon):
        daemon.send_signal(signal.SIGSTOP)

    def kill_daemon(daemon):
        daemon.kill()
        daemon.wait()

    def is_name_removed():
        return not os.listdir(f"{observer}/images")

    if failure := revoke_image(fixture, url, observer, victim, "paused", pause_daemon):
        return failure
    fixture.daemons[victim].send_signal(signal.SIGCONT)
    if not wait_until(is_name_removed, 40):
        return "the name stays after the host has rejoined"
    if get_stat_errno(f"{victim}/images/paused") != errno.ENOENT:
        return "the host that has rejoined resolves the removed name"

    if failure := revoke_image(fixture, url, observer, victim, "killed", kill_daemon):
        return failure
    fixture.unmount_pool(victim)
    fixture.mount_pool(url, mount_point=victim)
    if not is_name_removed():
        return "the name stays after the machine has mounted the pool again"

    if failure := revoke_image(fixture, url, observer, second_victim, "stated", kill_daemon):
        return failure
    fixture.remove_image(url, "images/stated", "--lost-mounts-gone")
    if not is_name_removed():
        return "the name stays after --lost-mounts-gone"

    fixture.add_image(url, "images/unmounted", {"file": b"content"})
    read_file(f"{victim}/images/unmounted/file")
    fixture.unmount_pool(victim)
    if fixture.list_images(url)["images/unmounted"]["mount_machines"]:
        return "an unmount leaves a lost holder"
    fixture.count_live_blocks(url)
    return None


run_test(check_behaviour, timeout=200)
