# The outage of a data member expired a host

Found by independent testing of memory servers and partitions. Member 1 was restarted, and later stopped. When the host's connections to member 0 were then reset, it expired and lost its `flock`.

The heartbeat used a striped connection, whose reconnection waits for every member with a new run. The host's monitor connection accesses no file data, and is now a plain
connection to member 0. Connecting to the members lazily was rejected, since every other connection must verify the high-water marks first.

Cost: a heartbeat can reach a member 0 that lacks a batch on which another member depends. It changes no file, and the host's own batch history is still checked.

Tests: `tests/regressions/servers/data_member_outage_expires_host.py`.
