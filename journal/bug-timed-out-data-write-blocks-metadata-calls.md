# A write that timed out on a data member fails the host's other calls

Open. Found during the work on [the outage of a data member](bug-data-member-outage-expires-host.md), and confirmed by a script. After a write to an unreachable member 1 had timed out,
listing a directory gave EIO, although that needs only member 0.

A change that timed out must take effect before any later call of its host succeeds. So `ReconnectingConnection::ensure_ready()` first reconnects the abandoned connection, and that needs
the member that has the unanswered batch. A fix must let other calls proceed, and yet keep the blocks of that write from being reused. None was attempted. Nothing is lost.

Test, expected to fail: `tests/regressions/servers/timed_out_data_write_blocks_metadata_calls.py`.
