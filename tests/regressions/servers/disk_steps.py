"""Steps of the scripts whose ring has its files on a loop device."""
import contextlib
import os
import signal
import subprocess


def run_command(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


def stop_ring(ring):
    for daemon, _ in ring.mounts:
        daemon.terminate()
        daemon.wait(30)
    for index in ring.servers:
        ring.stop_server(index, signal.SIGTERM)


def create_image(ring, size):
    """Stops the ring, gives it paths on a new file system, and returns the path of its image."""
    stop_ring(ring)
    image_path = f"{ring.directory}/image"
    run_command("mkfs.ext4", "-q", image_path, size)
    os.mkdir(f"{ring.directory}/disk")
    ring.get_pool_path = lambda index: f"{ring.directory}/disk/pool{index}"
    return image_path


@contextlib.contextmanager
def serve_from_image(ring, image_path):
    """Yields whether the pool has become redundant."""
    run_command("mount", "-o", "loop", image_path, f"{ring.directory}/disk")
    try:
        yield ring.start_servers()
    finally:
        stop_ring(ring)
        run_command("umount", f"{ring.directory}/disk")
