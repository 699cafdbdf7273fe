# The machine table hides no file

## The problem

[The machine table](machine-table.md) needs no consensus, because it "never decides which file is current". That was wrong in two places. A server started only the files that the table listed, and a command removed sites from the table after one missed poll.
Together they [lost a pool](../bugs/removal-drops-current-replicas.md) at a power loss. Seven smaller bugs had the same two causes: a file that the table lacked, and silence that counted as an answer.

## Decisions

Either rule alone prevents that loss. Both are kept, because a command of version 1.3.0, or two overlapping commands, can still drop a site.

**A server runs every replica that it has a file of.** An unlisted one is leaving, and only rule 24 removes it. Three kinds of file are left alone:

| File | Otherwise |
|---|---|
| An accepted one | It serves as soon as a listed replica has no file, beside the real primary |
| One whose index no site of its partition can have had | An operator's copy is removed |
| A second one of a partition | Replicas identify each other by their processes |

Rule 24 now sees files of any age, so it also compares terms. After a forced promotion, a later file stays. So does a restored file: a backup that is started on other machines would otherwise find the running pool, and remove itself.

**A move ends only on evidence.** `decide_move_step()` is a pure function of the table, the replicas' reports and the command's arguments.

| Reports | Step |
|---|---|
| Both listed replicas are redundant | Finish |
| The target's machine runs an earlier replica of the partition | Make that the target |
| A listed replica is lost and is being removed, and the source is neither or only one of these | Exchange the two. The set of sites stays |
| Both are lost and are being removed, and the third site is a sole primary | Drop the source |
| Anything else | Wait |

**A leaving replica polls every site.** The plan lacked this. After the exchange above, the two old replicas both had the target as their only peer. If both restarted, they never met, although both files were current.

A server also removes an idle, outdated replica beside a single copy, if that replica keeps its machine from starting the listed one. The first version relied on the command to reuse it. But a killed command, or one of version 1.3.0, would then have left the move waiting.

## In the simulator

The simulator had handwritten copies of two conditions, and an oracle in place of the polls of rule 24. It now calls `site_plan.h` and `move_plan.h`, and fetches each report over the simulated network.
In `--machine-changes`, three commands in turn replace one or both machines of a member, while machines are lost, return with old files, or all lose power, and while the command is killed or cut off.
No run of 3,000 failed. Each earlier decision is a defect patch, `tests/defects/replication24-*`, and fails within the test's 300 seeds:

| Earlier decision | Failure |
|---|---|
| Silence drops the source | No site of the table has every confirmed write |
| Only listed files are served | No primary after a power loss |
| A move awaits its source's exit | The command never ends |
| An earlier replica is neither reused nor removed | The command never ends |
| A leaving replica polls one site | The command never ends |
| No table is sent to an empty partner | A second pool is created |

The first version missed the first row in 300 seeds. Its power loss came up to 1.5 s after the command's start, and a move takes 150 ms. Half of the delays are now eight times shorter.
The simulated pool has one partition, and a simulated machine one port. So the choice among partitions, the name service, the lock and the ports are tested only with real processes.

## Rejected

| Option | Against |
|---|---|
| Exit if a server has files but no name | A removed machine could not be added again |
| Serve the files of a machine without a name | Its replicas would announce a guessed address, and need a restart once the name resolves |
| Only remove an outdated file beside one copy, if the table has its machine again | [It does not end the wait](../bugs/returned-machine-cannot-be-added.md) in every case |
| Wait for the source's exit | A source that is cut off never exits |
