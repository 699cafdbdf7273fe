# The machine table

## The problem

The placement of replicas was a function of `--machines`, so the machine count was fixed. A fourth machine that listed itself computed another placement,
created a file, and exited with a message about `--partitions`. The replication protocol could already move one replica with two copies throughout (rule 19).
What was missing was a record of where each replica belongs, which servers need before any partition has a primary.

## Where the record lives

| Option | For | Against |
|---|---|---|
| Words of partition 0 | One CAS orders concurrent commands | 64 partitions with three addresses need about 6 kB, and about 400 bytes are spare. A server needs the record before partition 0 serves, so each would keep a copy anyway |
| A file in the pool | No size limit | The same copy, and a full pool could not be extended |
| No record: each machine knows only its own replicas | No agreement at all | A reboot empties `/dev/shm`. A removed machine could not tell that it is removed, and an empty replica replaces a working one |
| One table with one version on every server | Simple | Two commands on the sides of a network partition would discard each other's finished moves |
| **One table with a version for each partition** | Merges commute, so no consensus is needed | A move cannot depend on another partition's |

The last one was chosen. It is safe without consensus, because the table never decides which file is current. A file is removed only after its server has seen two other current copies (rule 24).

## Decisions

- **A port never serves two partitions.** A host does not check the member again when it reconnects to the address of a primary. If a paused host resumed after that port had been given to another partition, its batches would go there.
  So a moved replica of partition *N* has file index *F* + *N*. That costs a range of 12 ports in place of 4, with eight partitions.
- **Only a leaving replica is replaced** (rule 23). Before, any empty replica replaced the primary's backup. After a few moves, replicas poll addresses that they remember, and the wrong one of a pair could be retired.
- **Servers only pull the table.** A machine that is removed may wait for another pool, and must not be sent this one's.
- **The default stays two partitions for each machine.** Eight partitions give each of eight machines one primary and one backup, half of what each of four has.
  Four for each machine would help at 6 and 7 machines (3 of 16 primaries against 2 of 8), but would double each host's connections in every pool.
  The previous release also derives the count from `--machines`, so another default would split a pool during a rolling upgrade.

## Measurements

One short run of `bench/machine_changes.py --size 512M --gateways 1 --seconds 1 --change-seconds 14`, on a loaded machine, had no error at 6,900 operations/s.
Going from 4 to 8 machines took 6.4 s, and from 8 to 6 took 3.6 s. The p99 was 4.3 and 5.2 ms, against 10.0 ms without a change, and the longest request took 39 ms.
The capacity was 13,800, 38,100 and 33,600 operations/s on 4, 8 and 6 machines. Twice the cores cannot explain that ratio, so other load or the cold start lowered the first figure. The script now warms up first.

### On an idle machine

Three runs of `bench/machine_changes.py --gateways 8 --change-seconds 16` at b1c205a6, on 32 virtual CPUs. Each server had one core, and the pool 2 GiB before it grew. No request failed.

| | Run 1 | Run 2 | Run 3 | Goal |
|---|--:|--:|--:|--:|
| 1,000 operations/s on 4, 8 and 6 machines | 37, 53, 41 | 42, 57, 43 | 43, 53, 44 | |
| 8 machines to 4 | 1.44 | 1.35 | 1.25 | 1.7 |
| The worst operation's p99 without a change, ms | 6.9 | 5.0 | 6.0 | |
| From 4 to 8, in 10 to 12 s: p99; maximum | 162; 400 | 115; 400 | 122; 303 | Twice the usual; 1,000 |
| Twice the size | 3,087; 3,466 | 3.2; 16 | 3.3; 57 | |
| From 8 to 6, in 6 to 7 s | 487; 1,092 | 48; 191 | 115; 332 | |

**Both ratios are missed, and the limit of 1 s in one run.** The loaded run above had suggested that a move costs no latency, but it offered a third of this rate.
No profile was taken, so these causes are guesses:

- A catch-up is not paced, and shares the one core of a server that is half loaded. In an open loop, a slow partition also holds up the clients' later requests.
- The first run was the first to touch that much of the virtual machine's memory. Its growth took 10.7 s, against 1.5 s later, so the allocation may have stalled the server's only core.
- The gateways and the load share 24 cores and 128 clients, which may limit the rate on 8 machines.

## What the tests found

The simulator's sweep got three scenarios with a table. With their early variants, which the test leaves out, they have 19,380 cases.

1. The first version removed a source only when it was unassigned. **664 cases never finished the move**: a source that has lost the ticket stays a candidate, and nobody joins it any more. Any idle role now counts.
2. 184 cases then lost the pool. That was the simulator's fault: it counted the source's own cached status as one of the two other copies. The server proves with its unchanged state ID that they are others.
3. In 6 cases, hosts that could not reach the replica that stays never learned the target's address, since the source was removed 30 ms after its retirement.
   A model of the hosts' fetch of the table did not help, because the source had learned the table last. The source now stays for 500 ms, and no case fails.

On real servers, `machine add` waited for redundancy for ever in 3 of about 10 runs. A pair had chosen the port of another partition's replica as its arbiter, and that replica moved.
The primary then reached the same process on another port, and kept its ticket, since it compared only run IDs. Its backup still had the closed port, and could not have failed over.
A ticket is now valid only with its own address. With a table, only the machines' own ports are arbiters, and any other is replaced before it closes.

A greedy removal gave one machine 3 primaries where 2 were possible, in pools of 4, 6 and 16 machines. The least loaded machine had the backup of the very partition that was to move.
Such a backup now becomes the primary, and the target gets the backup.

Writing the manual showed a dead end. With one of three machines lost, `remove` was refused for leaving two, and `add` for the silent machine. `remove --add` does both.
