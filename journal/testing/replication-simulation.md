# Verifying replication

## Problem

The replication code had 19 rules and a Spin model of the first ten, and had moved away from that model: withdrawal
through the file's record, state IDs, replies that the backup confirms, handovers and moves. Its tests used real
servers, and could not place a fault in a state that lasts a few milliseconds.

## What the simulator runs

| Option | Verdict |
|---|---|
| Fibers of `tests/simulation`, with the file system on top | Not built. Replication lies below `Pool`, and its code is a state machine that never blocks, so an event queue suffices |
| `Replica` alone, with imitated sessions | Not built. Holding a welcome, the epoch of a run and the buffering of bulk data are in `Session` and `ReplicaDriver` |
| The real sessions and driver on simulated sockets | Chosen. The driver only had to start its timer separately. Three defect patches lie in that code |

The workload is a few registers that are replaced by a CAS with the next version. Only one order of the calls is then
possible, so linearizability is checked as calls complete, without a search. A sweep case takes about 2.5 ms, and a
random seed 16 ms.

## Faults found

No run gave a wrong answer unless it had a promotion or an old file. The first sweep failed 753 of 19,674 cases, and 739 of
those had a single fault during a move.

| Fault | Found by | Fix |
|---|---|---|
| In a handover, the backup won the ticket and the old primary's file became incomplete. Destroying the new primary in the next 50 ms lost the pool, and a failed arbiter stalled it | Reading, then the sweep | The replicas keep the ticket and exchange their roles |
| A move retired the backup before the target had a ticket, with the same window | Reading, then the sweep | The target gets the backup's ticket, and replies wait for both until the backup has withdrawn |
| `promote` without `--force` left two primaries, because the candidate won its ticket afterwards | Reading, then 374 of 5,000 seeds | It refuses while another replica has a role |
| A restarted primary served for one poll period before its partner had the new term. A copy of its file from before the restart could then serve again | Reading, then 2 sweep cases | Replies wait for the join's first acknowledgement |
| A backup that lost its log just before the ticket looked like a newcomer. The primary began a move onto it, which erased the proof of its withdrawal | 5 of 20,000 seeds | The primary closes that log first |
| Hosts that reached only the backup never learned the target of a move | 4 sweep cases, and after the first fix 13 of the 463,220 at all steps | A replica relays the peers of the primary, and a retired one also those of the backup |
| A stalled host's probe canceled the handover after a catch-up | A scenario lacked its final event | The stronger reason stays |
| A slow target of a move made the primary's log grow without limit | Reading, then a scripted test | The limit of a join applies |

A handover and a move now raise the term by 1 without making anyone sole, so becoming sole raises it by 2. While three
replicas hold one ticket, no single withdrawal proves anything, and the primary's record names neither log. Two faults
in those milliseconds can therefore need `promote`: 12 of 20,000 seeds did. The alternative was to hold replies from the
backup's withdrawal until the target's ticket. That is simpler and loses no data, but needs an operator after one fault.

No server can detect that both files were restored from the same time, or that the only copy was restored before a
promotion. Only a host that has seen a later batch notices, and gets ESTALE. The simulator avoids both cases.

## Wrong guesses

- Delaying a move while the backup reported stalled hosts did not help them to learn the target: the roles changed twice,
  and the move followed. Relaying the addresses did.
- The first version of the new handover passed the simulator and failed with real servers. A late acknowledgement closed
  the link before the last record had left, and the simulated link had only stopped reading. It now closes too.
- The first version of the wait after a restart gave up the role when the join failed, and so used one of the history's
  124 runs per attempt. The run is now erased.
- The simulated hosts poll every 250 ms, and a new machine takes 400 ms to allocate its file. That hides a real limit:
  a host that has not polled between two replacements knows neither address.

## Defect patches

Seven of the first 32 patches went unnoticed.

| Unnoticed defect | What was missing |
|---|---|
| A backup that took over confirms reads | Every host soon wrote, stalled and left the obsolete primary. One host now only reads. In the sweeps, hosts had not yet learned of the backup, so few calls used its route |
| A restart ignores the partner's term | No old file was that of a sole primary |
| Three defects of a restart, a move and an idle member | Each needs three events in a row, or no host at all; they are scripted |
| A host keeps the sockets of a replaced primary | The 5 s stall timeout rescued the test. A new one sets it to an hour |
| A replica is not marked | The patch was wrong: the replica record refuses a mapping, and the feature bit only stops older programs |

So that calls use the backup's route, the sweeps were changed to begin one poll period after the restart. That dropped the faults that strike before the hosts know the backup.
Each scenario now runs with both beginnings. The earlier one, with the suffix `_early`, showed no failure.

## Model

`specs/replication.pml` follows the code function by function. It counts a timeout of a healthy log as a fault, which
bounds the search and lets it state availability exactly: when no step is left, a primary serves, unless two faults
have destroyed a file or hit the end of a move. Its five searches have 0.2 to 2.5 million states. With its 25 weakened
variants it takes 131 core-seconds; the variants are compiled without optimization, since an optimized build alone takes 4.5 s.

## One slow recovery in 132,000 seeds

At 6fdc0c9, seed 235000169 exceeded the simulator's limit of 1 s for a recovery. The guess was an outdated status, and it was wrong. In a move, the replica that stays
takes the role, since the newcomer copies from it. No host reached it, so it handed over, which ended the join. As the backup it saw the newcomer again, and asked again.
The seed's file was small enough to end that cycle; a real one would have served hosts for 50 ms of every 500, until the partition ended.

Such a replica now asks only after a host has reached it. A timer was the alternative, and would repeat the stall at each expiry. The model already lets a handover begin at any time, so it is unchanged.

## Faults and checks in version 1.3

`tests/replication_simulation` runs one [replicated member](../../docs/operations/replication.md) on a seeded clock and network. The
servers are the real `Session`, `ControlSession`, `ReplicaDriver`, `Replica` and `Arbiter`. The hosts have the real
handshake, batch codec and batch history. They use both reply routes, and revoke each other.

| Dimension | Values |
|---|---|
| Fault, brief or long, of any server or arbiter | Kill, silent crash, pause, a closed log; eight cuts, three of them one-way; an old, empty, damaged or overwritten file |
| Scenario of a sweep | No change, failover of either replica, partition, an obsolete primary, withdrawal, catch-up with and without a handover, handover, restart of all, a new arbiter, a move of either replica. With the suffix `_early`, the hosts may not know the backup yet |
| Random seed | Three or four rounds of one fault, or of 2 to 7 overlapping ones with lost, duplicated and delayed messages; moves and `promote`; chunk, window and write sizes |
| Damaged pages, 200 seeds each | Flipped bits in both replicas, in a sole primary that may restart, and before a move; a page that both have lost |

| Check | Fails when |
|---|---|
| Linearizability | A call misses a confirmed or observed write, two writes create one version, a read mixes versions, or a call succeeds in a revoked epoch |
| History | A host gets ESTALE, or a write does not advance the batch count |
| One primary | Two replicas serve alone |
| One fault | A host completes no call within 1 s of simulated time, while the fault lasts |
| Recovery | After the repair, the member is not redundant within 10 s, its files differ, or it does not survive the loss of its primary |

Overlapping faults may leave the member waiting for `poolfs promote` only if they destroyed a file, or hit the end
of a move. At most one file of a round returns old. `ReplicaLocator`, `SocketPool`, the links between servers and
`ReplicaService` need sockets or threads, so the simulator has its own versions, and `tests/replication` covers the
real ones. A step is atomic, so a kill inside a batch is not simulated, and neither are partitions.

Without the `_early` scenarios, the sweep of all steps passes its 463,220 cases in 14 core-minutes. Seeds 0 to 49,999 pass in 10.
