#!/usr/bin/env python3
"""A program whose `fcntl` lock a fence has broken must not overwrite another host's commit.

A program has two SQLite connections to one database, with the default journal. An `fcntl` lock
belongs to the process, so SQLite sets one shared lock for both, through the first one's descriptor.
The second is in a transaction while its host is paused and fenced. The other host commits a row.
The second connection then inserts a row: that may fail, but the other host's row must remain.
With --expire the host only expires. With --control the first connection takes no lock.
"""
import contextlib
import signal
import sqlite3
import subprocess
import sys
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

PROGRAM = """
import sqlite3, sys
first, second = (sqlite3.connect(sys.argv[1], isolation_level=None) for _ in range(2))
second.execute("CREATE TABLE results(name)")
second.execute("INSERT INTO results VALUES ('initial')")
for connection in (second,) if sys.argv[2] == "control" else (first, second):
    connection.execute("BEGIN")
    connection.execute("SELECT * FROM results").fetchall()
first.rollback()
print("ready", flush=True)
sys.stdin.readline()
try:
    second.execute("INSERT INTO results VALUES ('resumed host')")
    second.execute("COMMIT")
    print("the resumed host commits")
except sqlite3.OperationalError as error:
    print(f"the resumed host gets '{error}'")
"""


def run_statement(host, statement):
    path = f"{host.path}/database"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        return connection.execute(statement).fetchall()


def test_commits(binary, is_control):
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        arguments = f"{host.path}/database", "control" if is_control else "test"
        program = cluster.start_program(
            [sys.executable, "-c", PROGRAM, *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if program.stdout.readline() != "ready\n":
            raise SetupError("the program has not begun its transaction")
        host.process.send_signal(signal.SIGSTOP)
        state = "has expired" if "--expire" in sys.argv else "recovered"
        wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
        run_statement(other_host, "INSERT INTO results VALUES ('other host')")
        host.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        print(program.communicate("\n", timeout=30)[0], end="")
        rows = run_statement(other_host, "SELECT * FROM results")
    print(rows)
    return [] if ("other host",) in rows else [f"the other host's commit is lost: {rows}"]


run_test(test_commits, timeout=95)
