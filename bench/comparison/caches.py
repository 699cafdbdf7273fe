"""Starts a shared cache on the server's side of a network: poolfs, nginx or valkey."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .network import Network, enter_namespace, is_listening
from .systems import Builds, run_command, start_daemon, wait_until

SERVER_PORT = 7468
CLIENT_HTTP_PORT = 8080
PRODUCER_HTTP_PORT = 8081
NGINX_CONFIGURATION = """
daemon off; user root; worker_processes 4; pid nginx.pid; error_log stderr crit;
events {}
http {
  access_log off; sendfile on; tcp_nopush on; client_max_body_size 0; client_body_buffer_size 1m;
  client_body_temp_path uploads;
  server { listen %s:%d; root cache; dav_methods PUT; create_full_put_path on; }
}
"""


@dataclass(frozen=True)
class Cache:
    """Both URLs name the same storage, in the syntax of ccache's remote storage."""

    client_url: str  # For the measured host, in the client's namespace.
    producer_url: str  # For another host, in the server's namespace.


@contextlib.contextmanager
def start_server(network: Network, *arguments: str | Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        with enter_namespace(network.server_namespace):
            stack.enter_context(start_daemon(*arguments))
            wait_until(lambda: is_listening(network.server_address, SERVER_PORT), str(arguments[0]))
        yield


@contextlib.contextmanager
def start_poolfs_cache(builds: Builds, network: Network, directory: Path,
                       system: str) -> Iterator[Cache]:
    """Follows each version's recipe: the baseline has no cache trees, and pins the directory."""
    kind, _, variant = system.partition("-")
    binary = builds.get_binary(kind)
    address = f"{network.server_address}:{SERVER_PORT}"
    token_path = directory / "token"
    token_path.touch(mode=0o600)
    token_path.write_text(secrets.token_hex(32))
    token_option = f"--token-file={token_path}"
    run_command(binary, "mkfs", directory / "pool", "--size=2G")
    with contextlib.ExitStack() as stack:
        stack.enter_context(start_server(network, binary, "serve", directory / "pool",
                                         f"--listen={address}", token_option))
        urls = []
        for name, namespace, port in (("client", network.client_namespace, CLIENT_HTTP_PORT),
                                      ("producer", network.server_namespace, PRODUCER_HTTP_PORT)):
            mount_point = directory / name
            mount_point.mkdir()
            is_http = variant == "http"
            option = f"--http-listen=127.0.0.1:{port}" if is_http else f"--fuse-transport={variant}"
            with enter_namespace(namespace):
                stack.enter_context(start_daemon(binary, "mount", f"tcp://{address}", mount_point,
                                                 "--foreground", token_option, option))
                wait_until(lambda: os.path.ismount(mount_point)
                           and (not is_http or is_listening("127.0.0.1", port)), str(mount_point))
            root_url = f"http://127.0.0.1:{port}" if is_http else f"file:{mount_point}"
            urls.append(f"{root_url}/cache/tool")
        tree = directory / "producer/cache"
        tree.mkdir()
        if kind != "baseline":
            run_command(binary, "cache", "create", tree)
        subdirectories = [tree / f"tool/{index:02x}" for index in range(256)]
        for subdirectory in subdirectories:
            subdirectory.mkdir(parents=True)
        run_command(binary, "pin", *subdirectories)
        yield Cache(*urls)
    run_command(binary, "fsck", directory / "pool")


@contextlib.contextmanager
def start_cache(builds: Builds, network: Network, directory: Path, system: str) -> Iterator[Cache]:
    """`system` is nginx, valkey, or poolfs or baseline with -uring, -dev or -http."""
    address = f"{network.server_address}:{SERVER_PORT}"
    if system == "nginx":
        configuration_path = directory / "nginx.conf"
        configuration_path.write_text(NGINX_CONFIGURATION % (network.server_address, SERVER_PORT))
        with start_server(network, "nginx", "-p", directory, "-c", configuration_path):
            yield Cache(f"http://{address}/tool", f"http://{address}/tool")
    elif system == "valkey":
        with start_server(network, "valkey-server", "--bind", network.server_address, "--port",
                          str(SERVER_PORT), "--protected-mode", "no", "--save", ""):
            yield Cache(f"redis://{address}", f"redis://{address}")
    else:
        with start_poolfs_cache(builds, network, directory, system) as cache:
            yield cache
