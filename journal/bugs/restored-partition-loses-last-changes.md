# A restored partition with one copy loses its last changes

Open. The [design of partitions](../partitions/partition-members.md#detecting-an-older-copy) admitted it, and a script now shows it on real servers.

The limit is narrower than "any older file". The first host that uses a restarted server gives every other member a mark with the new run, so a copy from an earlier run is refused.
A copy of a running server in memory is refused by its dirty flag. An image without its log of the same time is refused by the recovery.
What remains is a copy of both files of a running durable server, or a snapshot of its device, that is restored before any mark covers the later changes.

## No member can tell by itself

Let the copy be taken at time T. In one history, that machine loses power at T. In another, a host makes a confirmed change to only that partition, the host and the server are killed, and the copy is written back.
All members then have the same bytes in both histories, and no process that saw the change is left. The pool must serve in the first history, so it serves in the second.

A fix must therefore store something outside that machine before each change is confirmed. None was built:

| Fix | Why not |
|---|---|
| Raise a mark on a second member in each write | Each write takes a further round trip and flush, and fails while either of two servers is stopped. It would only turn the loss into a refusal |
| A second copy | It has the same flush in parallel, keeps the change, and exists: it is the default of `--machines` |

Test, expected to fail: `tests/regressions/disks/restored_partition_loses_last_changes.py`.
