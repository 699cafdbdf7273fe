#!/usr/bin/env python3
"""One server with long round trips must not make publishes far slower than hits.

125 gateways use a pool of 2 partitions. Each partition has the load and the reservation size that
it has in a pool of 112 GiB with 16 partitions, 1,000 hosts and 20,000 operations per second. Round
trips to partition 1 take 5 to 15 ms, and those to partition 0 take 20 to 200 ms. Every publish has
a new name, and the tree has no budget, so no two publishes need to conflict.

A hit takes at most 3 round trips. A publish with a refill of its reservation takes about 8. So the
p99 of publishes must stay below MAX_LATENCY_RATIO times that of the hits of the same run. Hits and
publishes have separate clients, so that neither waits for the other in the load generator.

--control keeps the slow server, the gateways and the hits, and publishes at 1/16 of the rate.
"""
import concurrent.futures
import re
import time
import urllib.request

from harness.delayed_farm import Farm
from harness.verdict import SetupError, exit_with_verdict, get_binary, is_control_run

GATEWAY_COUNT = 125
PUBLISH_RATE = 500
HIT_RATE = 250
DURATION_SECONDS = 25
SETUP_SECONDS = 14
MAX_LATENCY_RATIO = 8
COUNTER_NAMES = ("commits", "retries", "announcements")


def sum_counters(farm):
    totals = dict.fromkeys(COUNTER_NAMES, 0)
    for url in farm.metrics_urls:
        text = urllib.request.urlopen(url, timeout=20).read().decode()
        for name in COUNTER_NAMES:
            values = re.findall(rf"^poolfs_mount_{name}_total\S* (\S+)", text, re.MULTILINE)
            totals[name] += sum(map(float, values))
    return totals


def find_bug():
    with Farm(get_binary()) as farm, concurrent.futures.ThreadPoolExecutor() as executor:
        farm.start_pool(partition_count=2, size="1792M", max_hosts=137)
        farm.create_tree()
        farm.start_gateways(GATEWAY_COUNT, with_metrics=True)
        # The warm-up gives the directories their shards, and the writers their reservations.
        farm.set_delay(0, 2, 4)
        farm.set_delay(1, 2, 4)
        common_options = ("--shared-names", 500, "--zipf", 0.5)
        farm.run_bench("--mix", "publish=1", "--rate", 1000, "--duration", "4s", *common_options)

        start_time = int(time.time()) + SETUP_SECONDS
        common_options += ("--duration", f"{DURATION_SECONDS}s", "--start-at", start_time)
        publish_rate = PUBLISH_RATE / (16 if is_control_run() else 1)
        runs = {
            name: executor.submit(
                farm.run_bench, "--mix", f"{name}=1", "--rate", rate, "--clients", 4,
                *common_options
            )
            for name, rate in (("publish", publish_rate), ("hit", HIT_RATE))
        }
        time.sleep(start_time - 1 - time.time())
        old_counters = sum_counters(farm)
        farm.set_delay(0, 20, 200)
        farm.set_delay(1, 5, 15)
        latencies = {name: run.result()["operations"][name] for name, run in runs.items()}
        counters = {name: total - old_counters[name] for name, total in sum_counters(farm).items()}

    for name, latency in latencies.items():
        if latency["count"] < 300:
            raise SetupError(f"only {latency['count']} {name} operations have finished")
        print(
            f"{name}: count {latency['count']},",
            ", ".join(f"{key} {latency[key + '_us'] / 1000:.0f} ms"
                      for key in ("p50", "p99", "max")),
        )
    publish_count = latencies["publish"]["count"]
    print("for each publish:", {name: round(n / publish_count, 3) for name, n in counters.items()})
    ratio = latencies["publish"]["p99_us"] / latencies["hit"]["p99_us"]
    print(f"publish p99 / hit p99 = {ratio:.1f}")
    if ratio > MAX_LATENCY_RATIO:
        return (
            f"the p99 of publishes is {ratio:.1f} times that of hits, "
            f"expected at most {MAX_LATENCY_RATIO}"
        )
    return None


exit_with_verdict(find_bug, timeout=150)
