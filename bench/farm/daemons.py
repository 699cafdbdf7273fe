"""Starts and stops the servers, gateways and mounts of one machine, which outlive a plan."""

import base64
import contextlib
import json
import os
import signal
import socket
import subprocess
import time
import zlib
from collections import Counter
from pathlib import Path
from typing import Any

from rendezvous import wait_until

CHUNK_SIZE = 1 << 16
NGINX_CONFIGURATION = """
daemon off; user root; worker_processes auto; pid nginx.pid; error_log stderr crit;
events { worker_connections 16000; }
http {
  access_log off; sendfile on; keepalive_requests 100000000; keepalive_timeout 600;
  client_max_body_size 0; client_body_buffer_size 1m; client_body_temp_path uploads;
  proxy_temp_path uploads; fastcgi_temp_path uploads; uwsgi_temp_path uploads;
  scgi_temp_path uploads;
  server {
    listen %d reuseport backlog=4096; root data; dav_methods PUT DELETE; create_full_put_path on;
  }
}
"""


def run_command(*words: object, check: bool = True,
                timeout_seconds: float = 280) -> subprocess.CompletedProcess[str]:
    command = [str(word) for word in words]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds,
                            check=False)
    if check and result.returncode:
        raise RuntimeError(f"{' '.join(command[:3])}: exit status {result.returncode}: "
                           f"{result.stdout[-500:]} {result.stderr[-500:]}")
    return result


def start_daemon(log_path: Path, *words: object) -> int:
    with log_path.open("a") as log:
        return subprocess.Popen([str(word) for word in words], stdin=subprocess.DEVNULL,
                                stdout=log, stderr=log, start_new_session=True).pid


def read_process_status(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state on, or nothing after the exit."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        return [] if fields[0] == "Z" else fields
    return []


def signal_daemons(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal_number)


def stop_daemons(pids: list[int], signal_number: int = signal.SIGTERM) -> None:
    signal_daemons(pids, signal_number)
    wait_until(lambda: not any(map(read_process_status, pids)), 80, f"the exit of {pids}")


def measure_usage(pids: list[int]) -> dict[str, float]:
    """Sums over the process groups of `pids`, and adds the counters of the whole machine."""
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    usage: Counter[str] = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        fields = read_process_status(int(directory.name))
        if fields and int(fields[2]) in pids:
            with contextlib.suppress(OSError):
                usage.update({"cpu": (int(fields[11]) + int(fields[12])) / ticks_per_second,
                              "threads": int(fields[17]),
                              "resident_mib": int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20,
                              "descriptors": len(os.listdir(directory / "fd"))})
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {**usage, "machine_time": time.monotonic(),
            "machine_sent": max(int(fields[9]) for fields in interfaces if fields[0] != "lo:"),
            "machine_total": sum(ticks) / ticks_per_second,
            "machine_idle": ticks[3] / ticks_per_second,
            "machine_steal": ticks[7] / ticks_per_second}


def is_listening(port: int) -> bool:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), timeout=5):
        return True
    return False


def pack_file(path: Path) -> dict[str, Any]:
    """A new member is mostly holes and zeros, which the result omits."""
    chunks = []
    with path.open("rb", buffering=0) as file, contextlib.suppress(OSError):  # ENXIO at the end.
        while chunk := file.read(CHUNK_SIZE):
            if chunk != bytes(len(chunk)):
                chunks.append([file.tell() - len(chunk),
                               base64.b64encode(zlib.compress(chunk, 1)).decode()])
            file.seek(file.tell(), os.SEEK_DATA)
    return {"size": path.stat().st_size, "chunks": chunks}


def unpack_file(packed_file: dict[str, Any], path: Path) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, packed_file["size"])
        for offset, text in packed_file["chunks"]:
            os.pwrite(file.fileno(), zlib.decompress(base64.b64decode(text)), offset)


def read_pool_status(system: dict[str, Any], token_file: Path) -> Any:
    """Returns None while the pool is unreachable."""
    result = run_command(system["binary"], "status", system["url"], "--json", "--token-file",
                         token_file, check=False)
    return None if result.returncode else json.loads(result.stdout)
