#!/usr/bin/env python3
"""A program with an idle SQLite connection in WAL mode must survive a fence of its host.

The program commits a row, and is then idle while its host is paused for over ten leases, so that
the other host fences it. After the rejoin, its query may fail with an error. It must not be killed
by a signal, and a new connection must return the row. With --control the host only expires.
"""
import signal
import subprocess
import sys
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

PROGRAM = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.execute("PRAGMA journal_mode=WAL")
database.execute("CREATE TABLE results(name)")
database.execute("INSERT INTO results VALUES ('first')")
database.commit()
print("ready", flush=True)
sys.stdin.readline()
try:
    rows = database.execute("SELECT * FROM results").fetchall()
except sqlite3.OperationalError as error:
    print(f"the query gives '{error}'", flush=True)
    database.close()
    rows = sqlite3.connect(sys.argv[1]).execute("SELECT * FROM results").fetchall()
print(rows, flush=True)
assert rows == [("first",)]
"""


def test_query(binary, is_control):
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        program = cluster.start_program(
            [sys.executable, "-c", PROGRAM, f"{host.path}/database"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if program.stdout.readline() != "ready\n":
            raise SetupError("the program has not committed its row")
        time.sleep(1)
        host.process.send_signal(signal.SIGSTOP)
        state = "has expired" if is_control else "recovered"
        wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
        host.process.send_signal(signal.SIGCONT)
        time.sleep(4)
        print(program.communicate("\n", timeout=30)[0], end="")
    if program.returncode < 0:
        return [f"the program is killed by {signal.Signals(-program.returncode).name}"]
    return [f"the program exits with status {program.returncode}"] if program.returncode else []


run_test(test_query, timeout=95)
