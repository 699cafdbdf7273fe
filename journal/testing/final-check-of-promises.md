# An independent check of the promises

A recorder and a checker that share no code with `tests/history` or `tests/fault` checked b8a188b9. They are not in the repository.

**No confirmed change was lost, no read was wrong, and `fsck --data` passed in all 9 runs. P6's "no call fails" was violated three times:** an `opendir` on a healthy mount gave ETIMEDOUT.

## Set-up

Four machines had 8 partitions with two copies, a lease of 4 s and `--busy-rate 300`. The pool had 768 or 1,280 MiB: in memory in 4 runs, and durable on ext4 in 5.
Seven mounts and three gateways stayed joined. Two of those mounts and one gateway were killed, paused and cut off continually, for less and for more than the lease.
All were processes of one 32-core machine, whose load average other work kept at 135 to 230. So the latencies say nothing about the product.

Each run also had these, overlapping:

- hosts that joined, worked and vanished, and three bursts of 12 joins with first writes into one new directory;
- servers that were killed, paused, cut off or lost their files, and finally a kill of all servers;
- one gateway that flooded the pool, `machine add` and `machine remove`;
- a full pool with 64 further clients, and then a flood into a tree with a budget;
- a plain directory that outgrew its partition, and gRPC uploads of 96 MiB.

## Promises

| Promise | Check | Result |
|---|---|---|
| P1: a confirmed change stays | Each name is a register with unique values. A new mount reads every name at the end | Held |
| P2: linearizability | Gibbons and Korach's zones, for publishes, removals, overwrites and reads through mounts, HTTP and gRPC | Held |
| P2: atomic renames and listings | A listing has one name of each renamed file and no gap in a sequence of creations, and matches one instant | Held |
| Racing publishers | Each read is one whole body. `link`, `mkdir` and `If-None-Match: *` have at most one winner, and a loser needs one | Held |
| P3: a failed host blocks nobody | No call of a healthy host takes 15 s | Held. The longest measured took 14.1 s, during a failover and a burst of joins |
| P4: no bytes of other files | Every byte is compared, also through old descriptors of replaced files | Held |
| P5: a refusal changes nothing | No refused value is read. Only writes get ENOSPC, and only once the pool has been filled | Held. 8 of the 9 runs reached ENOSPC |
| P6: no call fails when one machine does | A healthy host gets no error, except ENOSPC and a 503 for overload | **3 errors**, in 3 of the 5 durable runs |
| No change is applied twice | Each confirmed append is in its file once, in real-time order | Held |
| Replication: a server that returns old or empty catches up | `status --wait-redundant` after each fault, and P1 | Held |
| Replication: a busy primary gives the same answers | The checks above. A packet filter counted 84,000 to 403,000 busy results in each run | Held |
| Machines: they change while builds run | Both commands succeed, and the removed machine is killed at once. Nobody edits a URL | Held |
| Partitions: a plain directory overflows | It has more names than any partition has entries, and its listings are checked | Held |
| Durability: the log is replayed | All servers get SIGKILL under load, and restart | Held |
| gRPC: a blob is whole or absent | Its SHA-256 after each upload, also after an interrupted one | Held |
| An outage of less than 15 s only delays calls | Separate scripts pause each server of a pool with one copy for 4 s | **Violated** |

Not checked: power loss, damaged pages, slow servers, second failures, mapped pools, the base image, exhaustion of anything but data blocks, and locks and mappings under these faults.

## Counts

| | In the 9 runs |
|---|---|
| Checked calls | 181,899: 89,967 reads, 89,160 changes, 1,232 appends, 812 listings and 728 reads of old descriptors |
| Refusals | 1,277 ENOSPC, and 1,289 for overload |
| Servers | 36 kills, 19 losses of all files, 25 pauses, 38 network cuts, 9 kills of all, 9 additions and 9 removals |
| Lasting hosts | 123 kills, 121 pauses and 104 network cuts |
| Other hosts | 435 transient ones, 324 in bursts, and 138 killed within 0.3 s of their start |
| gRPC uploads | 72 stored, 37 refused and 6 interrupted |

The checker rejects each of 13 falsifications of a record. In a tenth run, one confirmed file was removed without a record, and the checker named it.

## The violation

With `--allow-other`, a stall of one partition makes `opendir` fail with ETIMEDOUT after about 2 s, in 5 of 5 runs. `open` or `fstat` of a file that another host has resized gives ESTALE, in 2 of 2.
Neither failed without the pause, or without that option.

Both calls wait for the daemon's own call on its mount, under a `DeadlockTimer`. That timer excludes waits for a server by probing the pool, but the probe reads only the host's home partition.
This cause comes from reading the code. Increments of a mapped counter under `flock` lost nothing under the same pauses, in 2 runs.

The three errors with two copies came after 3.3 to 3.5 s, and their cause is not confirmed. All were during a burst of joins, and two during `machine add`. In at least one, the mount logged no outage,
so the daemon's thread may only have run late. A better probe would not prevent that. Bursts of six mounts alone, for 30 s, gave no error.

## Mistakes of the check

- The first two runs, which are not counted, reported hundreds of stale reads. The recorder had kept a descriptor of the empty mount point while a mount restarted. Those "reads" took 20 µs.
- One falsification changed nothing when it selected a name with a single write.
- The checker rejected a correct refusal of a large upload, while the tree with a budget kept the pool nearly full.

## The repetition

The ETIMEDOUT and ESTALE had [one cause](../bugs/paused-partition-fails-listing.md), which is fixed. A second independent test ran the same driver twice on f5dca00a, and all four runs passed, two in memory and two durable.
It also completed 102 changes of machines and growths under verified load, with one machine killed in each, without a client's error. Two more stopped at [an ignored machine](../bugs/machine-command-refuses-during-handover.md#an-added-machine-was-ignored-without-a-message).

After the last fix, the unchanged driver ran once more on 21cce4b7. Both modes passed, with 31,088 and 27,861 recorded writes and reads, and no call of a healthy host took a second.
