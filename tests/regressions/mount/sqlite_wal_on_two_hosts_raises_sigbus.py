#!/usr/bin/env python3
"""A second host that uses a SQLite database in WAL mode gets a result or an error, but no signal.
With --control, the database has a rollback journal.
"""
import contextlib
import os
import signal
import sqlite3

from harness.mount_cluster import run_test


def keep_database_open(path, journal_mode, pipe):
    database = sqlite3.connect(path)
    database.executescript(f"PRAGMA journal_mode={journal_mode}; CREATE TABLE numbers (number)")
    os.write(pipe, b"1")
    signal.pause()


def insert_row(path):
    with contextlib.suppress(sqlite3.OperationalError):
        sqlite3.connect(path).executescript("INSERT INTO numbers VALUES (1)")


def test_database(cluster, is_control):
    first, second = cluster.start_hosts(2)
    read_end, write_end = os.pipe()
    journal_mode = "DELETE" if is_control else "WAL"
    cluster.start_child(keep_database_open, f"{first}/database", journal_mode, write_end)
    os.read(read_end, 1)
    if status := cluster.wait_for_child(cluster.start_child(insert_row, f"{second}/database")):
        return f"the second host's process ended with status {status}"


run_test(test_database)
