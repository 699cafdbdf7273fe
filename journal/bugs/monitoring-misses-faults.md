# `top`, the alerts and the runbook missed six faults

**Who found it.** Independent testing of the runbook, partly with a real Prometheus. Each fault showed in 3 of 3 runs.

## A backup without a route to the arbiter

`replica_redundant` was 1 on the primary and 0 on the backup. `PoolfsRedundancyLost` took the maximum and did not fire, although the primary's death then left no primary.
The minimum is wrong too, since a retired replica reports 0 for ever. The rule and the panel now require a sum of 2, like `MemberReport::is_redundant()`.
So a replica that Prometheus cannot scrape counts as lost, which is the safe direction.

## One full partition

With 1 of 4 partitions full, 27 to 32 of 121 PUTs got 507, while `top`, the mount's log and `PoolfsNearlyFull` saw a pool that was 27% used.
File data now overflows to other partitions, but `fallocate` and the names of one directory can still fill one. All three now look at the fullest partition as well.

- A series for each partition would be 640 series for each host with 64 partitions. One gauge for each resource, `space_max_used_ratio`, is enough for the alert, and `status` names the partition.
- The maximum is never below the pool's ratio, so one alert covers both.
- A mount's sample now reads the start of each partition's table, and not only that of partition 0. That is one more read for each partition, at most every 20 s, outside any request.

## `cp` had no bytes

A host that copied 41 MiB/s within the pool had 0 B/s, since only READ and WRITE counted. The size now comes from the reply, also for COPY_FILE_RANGE, which counts twice, like `dd`.
That also ends the counting of a failed WRITE's whole payload.

## A refused upload had no tree

An upload above 8 MiB is compared with the free space before any transaction, so the gateway had 5 errors/s and the tree none. The runbook reads that as an overload, and advised another gateway.
`Upload::check_space()` now records ENOSPC and EFBIG for the tree, for HTTP and gRPC alike. Moving the comparison into a transaction was the alternative, but it reclaims orphans between two loads of the free space.

## The first HTTP errors

A series began at its first response. After 20 errors between two scrapes it started at 20, with a rate of 0. The series of the serious statuses now exist from the first scrape, for gRPC too, which had no alert or panel at all.
A rule with `unless ... offset` would also see a new series, but each user's own queries would still miss it.

## A slow server without a replica

Only a partner reported a slow server. A sole server that was stopped for 200 of every 300 ms had a P99 of 229 ms and no warning. `top` and `status` now warn above 100 ms for the median host.

- A probe by the command itself would measure the operator's network, and one probe misses a stall of that kind a third of the time.
- `status` takes the stored summaries as they are, and does not wait 2 s for current ones as `top` does. A paused host's summary can thus count until its lease ends.
- The threshold is a choice, not a measurement. With one busy host, the median cannot tell a slow host from a slow server, and the runbook says so.

**Tests.** `tests/cli/top_test.cc`, `tests/cli/monitoring_test.cc` and `tests/cli/alerts_test.yml`.

## Three defects of the output

| Defect | Fix |
|---|---|
| The pool keeps the last 48 bytes of a tree's path, which could start within a UTF-8 character | The cut drops the rest of that character |
| Only the ASCII control characters were escaped, although a terminal also executes U+009B and the byte 0x9b | Every command now escapes the C1 controls, and each byte that is not UTF-8 |
| `top` warned that a member has one copy, and has no table of replicas that would name the dead one | A further warning names each server of that member that does not answer |

Tests: `TopCommandTest.PrintsWholeCharactersAndEscapesControlCharacters` and `ReplicaCommandTest.StatusAndMetricsShowTheCopies`.
