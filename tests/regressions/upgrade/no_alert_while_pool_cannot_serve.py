"""A shipped alert must fire while the pool, or its only gateway, cannot serve (MON5).

Case 1 fences a paused gateway and activates the next level, so that the resumed gateway cannot join
again. A load balancer sends it nothing but /readyz. Case 2 kills all servers of the pool, which
then has no host. The control kills one server only, which fires PoolfsRedundancyLost.

promtool evaluates packaging/monitoring/alerts.yml for real scrapes, each repeated for 30 minutes.
PROMTOOL can name that program.
"""
import json
import os
import re
import shutil
import signal
import subprocess
import time

import harness
from harness.gateway_farm import MACHINES, run_test
from harness.files import write_file
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

REPOSITORY = os.path.abspath(os.path.join(os.path.dirname(harness.__file__), "../../../.."))
RULES_PATH = f"{REPOSITORY}/packaging/monitoring/alerts.yml"


def scrape_targets(farm, nodes):
    series = {}
    for node in nodes:
        metrics = farm.get_metrics(node)
        for name, value in {**metrics, "up": int(bool(metrics))}.items():
            metric, _, labels = name.rstrip("}").partition("{")
            if not metric.endswith("_bucket"):
                series[f'{metric}{{job="farm",instance="{node}",{labels}}}'] = value
    return series


def list_firing_alerts(farm, earlier_series, later_series):
    """The test expects no alert, so that the output of promtool names each one that fires."""
    promtool = os.environ.get("PROMTOOL") or shutil.which("promtool")
    if not promtool:
        raise SetupError("promtool is missing")

    def format_values(series, name):
        return f"{series[name]:f}+0x30" if name in series else "_x31"

    inputs = [
        {
            "series": name,
            "values": f"{format_values(earlier_series, name)} {format_values(later_series, name)}",
        }
        for name in {**earlier_series, **later_series}
    ]
    query = {"expr": 'ALERTS{alertstate="firing"}', "eval_time": "60m", "exp_samples": []}
    case = {"interval": "1m", "input_series": inputs, "promql_expr_test": [query]}
    path = farm.get_path("alerts_test.yml")
    write_file(path, json.dumps({"rule_files": [RULES_PATH], "tests": [case]}).encode())
    result = subprocess.run([promtool, "test", "rules", path], capture_output=True, text=True)
    names = sorted(set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)))
    if result.returncode != 0 and not names:
        raise SetupError("promtool has failed: " + result.stdout + result.stderr)
    return names


def activate_next_level(farm):
    """The program under test acts as the next release if POOLFS_TEST_HIGHEST_LEVEL is set."""
    path = farm.get_path("next-release")
    level = farm.get_status()["active_level"] + 1
    script = f'#!/bin/sh\nPOOLFS_TEST_HIGHEST_LEVEL={level} exec {farm.binary} "$@"\n'
    write_file(path, script.encode())
    os.chmod(path, 0o755)
    farm.binaries = dict.fromkeys([*MACHINES, "operator"], path)
    for node in MACHINES:
        farm.stop_server(node)
        farm.start_machine(node)
        farm.require_redundancy()
    farm.daemons["gateway"].send_signal(signal.SIGSTOP)
    for host in farm.get_status()["hosts"]:
        farm.run_checked_command("operator", "fence", farm.url, str(host["index"]))
    farm.run_checked_command("operator", "upgrade", farm.url, "--activate")
    farm.daemons["gateway"].send_signal(signal.SIGCONT)


def test(farm, is_control):
    farm.start_machines()
    farm.create_tree()
    farm.start_gateway("gateway")
    targets = [*MACHINES, "gateway"]
    healthy_series = scrape_targets(farm, targets)
    if is_control:
        farm.stop_server("c", signal.SIGKILL)
        time.sleep(2)
        alerts = list_firing_alerts(farm, healthy_series, scrape_targets(farm, targets))
        return None if "PoolfsRedundancyLost" in alerts else f"only {alerts} fire"

    bugs = []
    activate_next_level(farm)

    def is_unready():
        return farm.send_request("gateway", "GET", "/readyz")[0] != 200

    wait_or_fail(is_unready, 20, "the refusal of the gateway")
    time.sleep(6)
    alerts = list_firing_alerts(farm, healthy_series, scrape_targets(farm, targets))
    print("the gateway cannot join:", alerts, farm.send_request("gateway", "GET", "/cache/object"))
    if not set(alerts) - {"PoolfsServerSlow"} and farm.daemons["gateway"].poll() is None:
        bugs.append("no alert fires for a gateway that cannot join the pool again")

    farm.daemons["gateway"].kill()
    for node in MACHINES:
        farm.stop_server(node, signal.SIGKILL)
    alerts = list_firing_alerts(farm, healthy_series, scrape_targets(farm, targets))
    print("all servers are down:", alerts)
    if not alerts:
        bugs.append("no alert fires while both replicas of every member are down")
    return bugs


run_test(test)
