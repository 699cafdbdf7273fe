# A copy that is torn within one clock tick is accepted

Open. [The design of the dirty flag](../core/pool-identity.md) admitted it, and a script confirmed it. The copy begins, the only mount is stopped within the same tick, the copy is written back under
it, and the mount is killed. The kernel then marks the restored process slot, and the generation has not changed.

These fixes were examined by reading first:

| Fix | Why it fails |
|---|---|
| Raise the generation for each batch | The copy can read one page before a batch's first store, and another after its second. A process that is stopped there has raised nothing since, exactly like one whose file is intact |
| Raise it between any two stores | Each store of every host would take a CAS on one word, and a system call for the slot's lock |
| Forbid the overwrite | A file that other processes map for writing can have no lease, and Linux has no mandatory locks |
| A content checksum, as for replicas | It needs one mutex for all writers, and is invalid in a process that stopped inside a batch |

## An attempt with store counters

The restored copy and the pool of a killed process differ only in stores whose order the copy has broken. So any proof must change the first page between two stores, and keep a second count where the copy reads later.
[The patch](../core/store-counter.patch), against 26c7837b, increments a head counter in the first page and then a tail counter at the end of the pool. A pool whose tail is above its head is refused, and a kill between the two is harmless.
That needs neither a state file nor a system call, so the second row above was too pessimistic. Each variant passes the script. The variable was set only for its mapped pool, since the prototype takes the space of the high-water marks.

Three alternating runs of each, on 32 cores of a Xeon virtual machine at a load average of 45 to 63. The library's figures are from `poolfs_library_bench scaling --quick --seconds 0.5`, and those of the mounts from `poolfs bench --sizes small --duration 2s`.

| Counter | Exact | 1 library host, p50 in µs (5 runs) | 8 hosts, 1,000 publishes/s | 16 hosts | 4 mounts, 1,000 operations/s |
|---|---|---|---|---|---|
| None | | 11.4 to 12.3 | 457, 431, 322 | 608, 647, 430 | 39.9, 36.4, 39.3 |
| One pair, for each writing batch | No | 11.5 to 12.4 | 433, 424, 346 | 727, 568, 535 | 40.2, 39.9, 40.7 |
| One pair, for each store | Yes | As the next row | 94, 90, 89 | 93, 90, 95 | 40.4, 40.6, 42.7 |
| A pair for each process, for each store | Yes | 13.2 to 14.1 | Not valid | Not valid | 39.3, 39.7, 38.3 |

The library runs of the last row with several hosts are not valid: the hosts are forked, and inherited one index.

**Not merged.**

- One pair for each store caps the whole pool at 90,000 publishes a second, a fifth to a seventh of today's rate. Four mounts do not reach that cap, but it does not rise with the hosts.
- A pair for each process costs 15% of a publish even without contention. It also needs a cache line for each process in the first page, which is fully assigned, and the threads of one daemon would still share theirs.
- A count for each batch costs nothing measurable here, but only narrows the window from a tick to a batch, and a preempted batch is as long as a tick. The answer would still depend on timing. On a device it would also make one word hot across the fabric.
- A count at a clean stop does not help, since the process is killed.

The trigger is an overwrite of the pool under a process that was paused within one tick of the copy's start. Stopping every user before a copy or a restore avoids it.

Test, expected to fail: `tests/regressions/servers/torn_copy_within_one_tick_is_accepted.py`.

## What merging the patch would take

A later review tried to turn the last row into a fix, by reading only. The cost is not the only obstacle:

- The 16 head counters overlay the high-water marks, and the content checksum of a pool that later gets a replica. Version 1.3.0 overwrites those words and leaves the tails, so an intact pool would be refused after a rollback. The counters need a level, and a reset at each change of the file's role.
- The tails need 1 KiB after the last region, which existing pools need not have.

No sign outside the content replaces them. A store through a mapping changes the file's times too, and an inotify event is lost with the process that is killed.
