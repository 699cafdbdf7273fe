# A write that timed out on a data member failed the host's other calls

Found during the work on [the outage of a data member](data-member-outage-expires-host.md), and confirmed by a script. After a write to an unreachable member 1 had timed out,
listing a directory gave EIO, although that needs only member 0.

## Cause

A change that timed out must be resolved before any later call of its host succeeds. That reconnected the abandoned connection, and every reconnection needed all members.
So a new connection, or one whose read had timed out, failed in the same way.

## Fix

A connection reaches the data members only when a batch accesses the striped region. Every commit is on member 0, so that member alone decides the outcome of an abandoned change.
The bytes that may still arrive elsewhere go to blocks of a worker's reservation. Until all members have closed that connection, the host accesses no block, takes none out of a
reservation, and releases no worker. Another host gets these blocks only through a recovery, which revokes the host on every member.

Holding back only the accesses to blocks is not enough: `fallocate`, the return of a surplus and an unmount all pass blocks on without accessing them.
The first version passed its own test and failed the script. The write had left a surplus in its reservation, and the next call of that worker began by returning it. That return is now deferred.

All members are still needed after a restart of member 0, since only they can show that it is an older copy, and when a reservation runs out of slots.

## Cost

On a striped pool, a connection whose first batch accesses no block takes one more round trip at its first access to one.

## Tests

`tests/regressions/servers/timed_out_data_write_blocks_metadata_calls.py` and `MemberOutageTest`. Its case for the heartbeat now restarts member 0, so that the other calls still fail.
`TimedOutCommitTest` expected this bug's EIO from `statfs`, and now expects success. It also showed that late bytes were no longer refused after the next call, so any call resolves them once no member has an outage.
