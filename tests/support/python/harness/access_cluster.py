"""A ListenerCluster whose daemons can run as a user other than root."""
import os
import shutil
import subprocess

from harness.files import make_directory, write_file
from harness.listener_cluster import ListenerCluster
from harness.mounts import enter_private_mount_namespace
from harness.system_calls import check_call_result, libc


class AccessCluster(ListenerCluster):
    daemon_uid = None

    def start_host(self, *options, has_listener=True, capability=None):
        host, credentials = self.create_host(), {}
        if self.daemon_uid is not None:
            os.chown(host.path, self.daemon_uid, self.daemon_uid)
            credentials = {"user": self.daemon_uid, "group": self.daemon_uid, "extra_groups": []}
        if capability:
            ids = [f"--reuid={self.daemon_uid}", f"--regid={self.daemon_uid}", "--clear-groups"]
            sets = [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"]
            credentials = {"prefix": ["setpriv", *ids, *sets]}
        host.options = ("--http-listen", host.address, *options) if has_listener else options
        return self.mount_host(host, **credentials)

    def is_host_ready(self, host):
        return "mounted" in host.read_log()

    def write_token(self, name, token):
        path = f"{self.directory}/{name}"
        write_file(path, token.encode(), 0o600)
        return path

    def use_daemon_user(self, uid):
        """Lets `uid` run the mounts. /dev/fuse and /etc/fuse.conf change only in a new mount
        namespace.
        """
        enter_private_mount_namespace()
        self.daemon_uid = uid
        os.chown(self.pool_file, uid, uid)
        overrides = make_directory(f"{self.directory}/overrides")
        check_call_result(libc.mount(b"tmpfs", overrides.encode(), b"tmpfs", 0, b"mode=700"))
        os.mknod(f"{overrides}/fuse", 0o20600, os.stat("/dev/fuse").st_rdev)
        os.chown(f"{overrides}/fuse", uid, uid)
        write_file(f"{overrides}/fuse.conf", b"user_allow_other\n", 0o644)
        for name, target in (("fuse", "/dev/fuse"), ("fuse.conf", "/etc/fuse.conf")):
            subprocess.run(["mount", "--bind", f"{overrides}/{name}", target], check=True)
        subprocess.run(["umount", overrides], check=True)
        self.binary = shutil.copy(self.binary, f"{self.directory}/poolfs")
        os.chmod(self.binary, 0o755)
