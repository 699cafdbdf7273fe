"""Starts a shared cache on the server's side of a network: poolfs, nginx or valkey."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .network import Network, enter_namespace
from .systems import POOLFS, is_listening, run_command, start_daemon, start_nginx, wait_until

SERVER_PORT = 7468
CLIENT_HTTP_PORT = 8080
PRODUCER_HTTP_PORT = 8081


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
def start_poolfs_cache(network: Network, directory: Path, variant: str) -> Iterator[Cache]:
    address = f"{network.server_address}:{SERVER_PORT}"
    token_path = directory / "token"
    token_path.touch(mode=0o600)
    token_path.write_text(secrets.token_hex(32))
    token_option = f"--token-file={token_path}"
    run_command(POOLFS, "mkfs", directory / "pool", "--size=2G")
    with contextlib.ExitStack() as stack:
        stack.enter_context(start_server(network, POOLFS, "serve", directory / "pool",
                                         f"--listen={address}", token_option))
        urls = []
        for name, namespace, port in (("client", network.client_namespace, CLIENT_HTTP_PORT),
                                      ("producer", network.server_namespace, PRODUCER_HTTP_PORT)):
            mount_point = directory / name
            mount_point.mkdir()
            is_http = variant == "http"
            option = f"--http-listen=127.0.0.1:{port}" if is_http else f"--fuse-transport={variant}"
            with enter_namespace(namespace):
                stack.enter_context(start_daemon(POOLFS, "mount", f"tcp://{address}", mount_point,
                                                 "--foreground", token_option, option))
                wait_until(lambda: os.path.ismount(mount_point)
                           and (not is_http or is_listening("127.0.0.1", port)), str(mount_point))
            root_url = f"http://127.0.0.1:{port}" if is_http else f"file:{mount_point}"
            urls.append(f"{root_url}/cache/tool")
        tree = directory / "producer/cache"
        # The large objects are in no tool's layout, so only --independent makes them entries.
        run_command(POOLFS, "cache", "create", tree, "--max-size=100%", "--independent")
        subdirectories = [tree / f"tool/{index:02x}" for index in range(256)]
        for subdirectory in subdirectories:
            subdirectory.mkdir(parents=True)
        if variant != "http":
            run_command(POOLFS, "pin", *subdirectories)
        yield Cache(*urls)
    run_command(POOLFS, "fsck", directory / "pool")


@contextlib.contextmanager
def start_cache(network: Network, directory: Path, system: str) -> Iterator[Cache]:
    """`system` is nginx, valkey, or poolfs with -uring, -dev or -http."""
    address = f"{network.server_address}:{SERVER_PORT}"
    if system == "nginx":
        with contextlib.ExitStack() as stack:
            with enter_namespace(network.server_namespace):
                stack.enter_context(start_nginx(directory, network.server_address, SERVER_PORT))
            yield Cache(f"http://{address}/tool", f"http://{address}/tool")
    elif system == "valkey":
        with start_server(network, "valkey-server", "--bind", network.server_address, "--port",
                          str(SERVER_PORT), "--protected-mode", "no", "--save", ""):
            yield Cache(f"redis://{address}", f"redis://{address}")
    else:
        with start_poolfs_cache(network, directory, system.removeprefix("poolfs-")) as cache:
            yield cache
