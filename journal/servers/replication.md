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

[Replication](../../docs/operations/replication.md#how-it-works) has the rules, and [replication-latency.md](../speed/replication-latency.md) their cost.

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
