# Two copies of each member

## Problem

On 48 hosts and 8 servers, one data member was destroyed under load. From 15 s later, none of 273,372 operations
succeeded, and the only recovery discarded every file. Sharded nginx on the same machines went on serving 84%.

## Options

These were compared on paper. Only the first was built.

| Option | Why not |
|---|---|
| **A primary and a backup below `Pool`, and one CAS on a third server** | |
| Hosts write both copies | Two hosts can each win a CAS on a different copy. Resolving that takes several round trips for each word, and a publish has 67 CASes |
| Replicate only the metadata | It needs all of the first option, and data blocks also hold long names and extent nodes |
| Independent pools, selected by a hash | Hosts that disagree about a server publish different contents under one name |
| etcd or a Raft library for the decision | Raft assumes storage that never rolls back, and a server here may return empty. The arbiter is one `try_emplace` |

[Replication](../../docs/internals/replication.md#rules) has the rules, and [replication-latency.md](../speed/replication-latency.md) their cost.

## What changed between the design and the code

- **Messages instead of connections.** The design relied on "claim on a new connection" and "a role change closes all
  connections". The code gives each role a random state ID, which replies and logs must name. Requests may then be lost, repeated
  or late, so the logic has no socket and a simulator can run it.
- **No role for a withdrawn backup.** A backup that withdraws and one that restarts have both given up their ticket, and both
  files name the log. One rule covers both. As a result, `kill -9` of all servers needs no operator either.
- **"The partner is no newer" is not enough for a restart.** That was the first draft. But let B take over, stop, and be
  restored from an old copy: A, which died as primary, then sees an older partner and serves. So the file distinguishes a sole primary
  from one that had a backup, and the second needs a partner with the very same log ID.
- **Only writes advance the batch count.** Reads counted because a mapped host could commit unseen, and no host maps a replica.
  That lets a read skip the log.
- **A slow join delays writes instead of ending.** With an abort at a full buffer, a busy pool would never regain its second copy.
- **Liveness has two paths.** An acknowledgement can wait behind megabytes, so a status poll on a second connection counts as well.
  Timeouts count ticks, so a process that was paused blames nobody.
- **No new handshake.** A replica marks its epochs, and the hello's unused CPU field names the connection's purpose.
- **Primaries return to their machines.** Replacing each of three machines would leave one with two primaries and one with none,
  and reads go only to primaries. A handover copies nothing, so replica 0 asks for one after its catch-up.

## One command on each machine

Separate `mkfs` and `serve` commands would have been nine for three machines, each with other addresses. With `--machines`, the
danger is a server that formats because it finds no file.

| To create | Proof that nothing is replaced |
|---|---|
| Member 0 | Every replica of every machine answers, and has no file |
| Another member | Both of its replicas have no file, and member 0's witness of it is zero. Every host sets that witness before its first operation |

`fsck --accept` used to clear the witnesses, which would have allowed an empty member in a used pool. It now keeps their positions.

## Bugs found while writing the tests

| Bug | Fix |
|---|---|
| A server that was stopping closed its sessions first, saw its log close, and won the ticket just before it exited | It stops sending before it closes anything |
| A revocation was confirmed without the backup. `ObsoletePrimaryTest` found it in its first run | It waits like any reply |
| A newcomer with a wrong token made the correct, waiting server exit | Only the later of two servers exits |
| A ticket counted as valid for 0.8 s after its arbiter was killed | A broken connection invalidates it |
| Random bytes in the version field gave "upgrade poolfs" instead of a catch-up | An implausible version is damage |

## Every case of operation and failure

The manual had these details at 3dff1cef, and now has a summary.

### Operation

`poolfs status URL` ends with each replica's role, and a warning for each member that could not survive a failure:

```
MEMBER  COPIES  REPLICA                   ROLE          TERM  STATE
     0       1  cache0:7468               joining          2  11.2 GiB of 33.4 GiB caught up
     0       1  cache1:7469               primary          2  current
...
warning: member 0 has only one copy
```

With `--json`, each element of `members` has `copy_count`, `is_redundant` and `replicas`. Each replica that answers has `is_slow`, `is_excluded` and `is_overloaded`.
**Stop a machine only while every member is redundant.** `poolfs status URL --wait-redundant` waits for that.

| Task | Steps |
|---|---|
| Reboot, or upgrade the OS | One machine at a time: stop it, run its command again, and wait for redundancy. The server reads its files once, and then only the chunks that differ are copied. A [new release of poolfs](../../docs/operations/upgrades.md) is installed in the same way |
| Add or remove machines | [`poolfs machine add` and `remove`](../../docs/operations/machines.md) |
| Replace a lost machine | Run the same command on the new one. Its files may be absent, old or damaged |
| Replace it under a new name | Unless `poolfs machine` has changed the pool, put the new name in place of the old one in its `--machines`. Running servers and mounts learn it within a second. Update their lists before they next start |
| Move off a working machine | The same, while the old one runs. Remove any files of this pool from the new one first, or it stays a spare and logs that. The old one is retired only after the new one has caught up. Stop it when `status` shows all its replicas as `unassigned` |
| Add the second copy to a pool | Stop its servers, and start the command on them and on further machines. List a single server first. A partitioned pool needs one machine for each member, in their order. The member count stays. Files and old URLs stay valid, but an old URL can be mounted only while its own servers run |
| Stop and start everything | Nothing else, if the files are kept. A member waits until both of its servers run |
| Return to one copy | Stop the mounts and the servers, and run `poolfs fsck --accept --force FILE` on the primary's file of every member. Remove the other files. If they are still there when the second copy is added again, a member may wait for `poolfs promote URL --force`, which selects the file that was used alone |

A replica is a file, not a DAX device, and only its server may write it: hosts mount the URL. `fsck FILE` and `status FILE` need
the server stopped, and change nothing. A file with a damaged first page, or one that is torn or overwritten, is replaced by a new file in its directory. Appended bytes are removed once its partner runs.
A server exits with the cause, and overwrites nothing, if its file belongs to another pool or member, if it has the wrong size
and is not recognizably this pool's, or if the peer is no replica or has another token.

| `poolfs_server_replica_`, by `member` | Meaning |
|---|---|
| `redundant` | 1 if two copies exist and this replica reaches the arbiter. Alert if the sum for a member stays below 2 |
| `copies`, `role{role}` | The current copies that this replica knows of, and 1 for its role |
| `damaged_pages` | The [damaged pages](../../docs/operations/replication.md#damaged-pages) that this replica has found and not repaired. Alert if it stays above 0 |
| `partner_slow`, `partner_excluded` | 1 while the other replica is [slow or excluded](../../docs/operations/replication.md#slow-servers), and 1 while it is excluded |
| `term`, `failovers_total` | Both rise when a replica continues alone |
| `synchronized_bytes`, `file_bytes`, `copied_bytes` | The progress of a catch-up, its total, and what it transferred |

### Failures

| Event | What happens |
|---|---|
| A server exits or is killed | Its partner continues within a few round trips |
| A machine is paused, cut off or loses power | Its partner continues after `--failover-timeout` (400 ms). A false failover costs a catch-up, and never data. A server logs `was stalled` if it has not run for half of that time |
| A machine answers, but slowly | It is [excluded](../../docs/operations/replication.md#slow-servers) within 5 s |
| A machine reaches only the arbiter | The same: the replica that hosts reach goes first. With no host, a failover takes six timeouts |
| A primary reaches its backup, but no host | It hands its role over |
| Some hosts cannot reach the primary | They have an [outage](../../docs/operations/memory-server.md#outages), and the others continue |
| A host cannot reach the backup | Its calls take up to twice as long |
| A replica has caught up | With `--machines`, a handover returns the primary to its own machine |
| An arbiter fails | The pair selects another, or waits for its return. Nothing pauses |

A second failure before redundancy is back stops the member. Calls then wait, and fail with EIO; they never return old data.

| Two failures | Remedy |
|---|---|
| Both servers stopped or were killed, and kept their files | Start them |
| One server and the arbiter stopped | Start that server with its file |
| The same, but that file is lost | `poolfs promote URL --force` |
| Both servers stopped, and one file is lost, old or damaged | Start both. If they wait, and the intact file is the latest, `poolfs promote URL --force` |
| The only current file has a corrupt replica record | [Return to one copy](../../docs/operations/replication.md#operation) with that file. `promote --force` would overwrite it with the old one |
| Both machines lost power, with the files on disk | Start them. The files are [durable](../../docs/operations/durability.md) |
| Both files are torn: they are copies of running replicas, or have lost their logs | Stop all servers, [accept](../../docs/operations/maintenance.md#copies-and-power-loss) one file of each member, start the servers, and run `poolfs promote URL --force`. A member's other file is preferred if it is intact and not older. If it is torn and later, `promote` refuses and names it: accept that one too |
| Two replicas failed in the last milliseconds of a move | Start them. If they wait, `poolfs promote URL --force` |
| Both copies of a member are lost | Stop all servers, remove their files, start them, and mount again |

`promote` selects the complete file with the highest term, and needs `--force` if the other cannot be compared with it.
If that file is damaged, and the other has its undamaged content, `--force` selects the other.
Make sure then that the other server is stopped; `promote` refuses while that is starting or paused. If its file was later, running mounts notice the [lost changes](../../docs/operations/memory-server.md#lost-changes).
A primary does not overwrite a file that was accepted and then used alone. It logs that, and waits until the file is moved away.

## The tests at 3dff1cef

| Test | What it checks |
|---|---|
| `tests/replication/failover_test.cc` | Kills, pauses and partitions of real servers under load, and that a replaced primary confirms nothing |
| `tests/replication/recovery_test.cc` | Catch-up from eleven kinds of file, and two failures at once |
| `tests/replication/page_repair_test.cc`, `tests/replication_simulation/page_repair_test.cc` | Flipped bits in running and stopped replicas, lost pages, and restored files |
| `tests/replication_simulation/slow_server_test.cc`, `tests/regressions/servers/slow_server_keeps_its_roles.py` | The exclusion of a slow server, its probation, and each condition that prevents it |
| `tests/replication/ring_test.cc` | `--machines`: every machine of 3 or 6 is replaced, moves, restarts, and that no lost pool or member is formatted again |
| `tests/replication/machine_test.cc`, `tests/history/run POOLFS replicated --spare-machines=2` | `poolfs machine`: killed commands, lost and returning machines, and random faults |
| `tests/regressions/servers/documented_procedures_keep_all_files.py` | The tasks of [Operation](../../docs/operations/replication.md#operation) and two remedies, each twice in a row |
| `tests/replication/operations_test.cc` | Each kind of pool operation reaches the backup, or waits for it |
| `tests/replication/command_test.cc` | Refusals, `status`, metrics and `cluster` |
| `poolfs_fault run server-faults --transport tcp --servers 3 --replicas 2` | The promises, through real mounts, while each replica is paused, and is killed and loses its file |
