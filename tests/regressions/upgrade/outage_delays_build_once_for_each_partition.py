"""In an outage of all servers, a build waits for at most about one --reconnect-timeout (GO2, NET1).

Each of 12 gateways gets the requests of a serial ccache build: a GET that misses, and then a PUT.
The pool has 32 partitions, which is the default for 16 machines. The control has one server and no
partitions.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.gateway_farm import make_content, run_test
from harness.processes import run_checked
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

RECONNECT_TIMEOUT = 5
MAX_DELAY = 1.75 * RECONNECT_TIMEOUT
GATEWAYS = [f"gateway{index}" for index in range(12)]
COMPILATION_COUNT = 60


def run_build(farm, gateway, build_name):
    """Returns the statuses, and the duration of each request that took over a second."""
    statuses, waits = set(), []
    for index in range(COMPILATION_COUNT):
        key = make_content(f"{gateway} {build_name} {index}", 16).hex()
        path = f"/cache/ccache/{key[:2]}/{key[2:]}"
        for method, body in (("GET", None), ("PUT", b"object")):
            start_time = time.monotonic()
            statuses.add(farm.send_request(gateway, method, path, body)[0])
            if (duration := time.monotonic() - start_time) > 1:
                waits.append(round(duration, 1))
        if sum(waits) > 7 * RECONNECT_TIMEOUT:
            break
    return statuses, waits


def run_builds(farm, build_name):
    with ThreadPoolExecutor(len(GATEWAYS)) as executor:
        return list(executor.map(lambda gateway: run_build(farm, gateway, build_name), GATEWAYS))


def start_single_server(farm):
    run_checked(farm.binary, "mkfs", farm.get_pool_path("a"), "--size=512M", "--max-hosts=16")
    farm.start_single_server("a")
    farm.url = "tcp://" + farm.get_endpoint("a")

    def is_serving():
        return farm.run_command("operator", "status", farm.url).returncode == 0

    wait_or_fail(is_serving, 20, "the start of the server")


def test(farm, is_control):
    if is_control:
        start_single_server(farm)
    else:
        farm.size, farm.server_options = "512M", ("--partitions=32",)
        farm.start_machines()
    farm.create_tree("--max-size", "100%")
    for gateway in GATEWAYS:
        farm.start_gateway(gateway, f"--reconnect-timeout={RECONNECT_TIMEOUT}s")
    if any(201 not in statuses for statuses, _ in run_builds(farm, "healthy")):
        raise SetupError("a gateway has stored nothing")
    time.sleep(2)
    for server in farm.servers.values():
        server.kill()
    waits_by_build = sorted((waits for _, waits in run_builds(farm, "outage")), key=sum)
    print("the waits of each build:", waits_by_build)
    slow_count = sum(sum(waits) > MAX_DELAY for waits in waits_by_build)
    return slow_count and (
        f"{slow_count} of {len(GATEWAYS)} builds waited repeatedly, for up to "
        f"{sum(waits_by_build[-1]):.0f} s, with --reconnect-timeout {RECONNECT_TIMEOUT}s"
    )


run_test(test)
