"""The set-up of the scripts that unmount a daemon that is not root."""
import os
import socket

from harness.users import run_as_user

DAEMON_ID = 65534


def open_directory(path):
    """Only DAEMON_ID can open `path`, and only root can call umount()."""
    sender, receiver = socket.socketpair()
    with sender, receiver:
        run_as_user(
            DAEMON_ID, lambda: socket.send_fds(sender, [b"x"], [os.open(path, os.O_RDONLY)])
        )
        return socket.recv_fds(receiver, 1, 1)[1][0]
