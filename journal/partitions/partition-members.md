# The members of a partitioned pool

## Problem

The transaction layer ran on partitions in the simulator. Real members needed files, a way to be created on separate machines, and protection against
one member returning as an older copy, which would undo half of a commit. The striped pool's answers all assumed that member 0 is special.

## Files and URLs

A member reuses the striped pool's label, with a stripe size of 0. The checks for wrong, missing and reordered members, the trailer, the replica files and `cluster up` then needed no second version.

A host must learn the map from offsets to members before it can open the pool, and the layout that defines the map is a layer above the backends. Storing the map in each member
would have added 660 redundant bytes and a checksum to the format. `open_pool()` moved up into `format/` instead.

`tcp://a+b+c` names machines, and the addresses of the members follow from the kind of pool. Member 0 has the same two addresses in both kinds, so a host asks it first. From six machines on,
that required placing each backup on an *earlier* machine of the ring.

## Creation on separate machines

A striped pool's further members are empty, so each machine creates its own. A partition has reserves for every worker, a copy of the root and a part of the base image, which only the first machine has.

| Option | Result |
|---|---|
| The first machine formats all members, and the others copy them | It needs the memory of the whole pool |
| Each machine formats its own members | The root's copies are one commit over all partitions, and the base image is still elsewhere |
| **Empty members, which the first machine formats through their servers** | The same code as `mkfs`. The pool needs a state that hosts refuse |

That state is a 64-bit constant in the level word, which every program already reads. "No signature means unformatted" was the first idea, and would have let one flipped bit
make the first machine format a pool in use.

## High-water marks

| Who raises which marks | Result |
|---|---|
| The backend, for every partition that a connection has touched since its last write | Needs nothing from the transaction layer. But each publication would raise several marks, and would fail when one of those unrelated servers restarts |
| **The transaction layer names the partitions of a commit** | A local commit raises none |

Local commits are then covered by no mark. So each join and leave raises all, and the idle poll raises one each second: that of the previous member of its rotation.
Raising all 63 in each poll would have covered a write sooner, with idle traffic that grows with the partition count.

| Who verifies a restarted member | Requests with 1,000 hosts and 64 members (computed) |
|---|---|
| Every host, as in a striped pool | 126,000, and 63,000 handshakes |
| **The host that first swaps the member's verified run word.** The others poll that word for up to 0.5 s, and then verify it themselves | About 130, plus one or a few loads for each host |

A write to another partition raises the restarted member's *previous* run until the new one is verified, so it does not wait for the restart.

## Mistakes

- The first plan was to reconnect the host's own connection to a member whose mark was refused. That would have given it a new epoch without a load of its host record, so a fenced host could have written (R10).
  The verifier has connections of its own.
- The verifier first *stored* the verified run word. The simulator reported a plain store to a shared word in the first seeds, and it is now a CAS.
- A test that writes `temporary` and renames it filled one of 12 partitions with all its files, since an inode is created in its first name's partition. Real clients use unique temporary names.

## Measurements

All ran as processes on one loaded machine, once each, with two copies.

| Machines; partitions | Formatting | A server's threads; descriptors | An idle gateway's threads; descriptors |
|---|---|---|---|
| 8; 16, for 15 hosts | 0.4 s | 66; 109 | 11; 83 |
| 16; 64, for 128 hosts | 2.6 s | 98; 159 | 11; 272 |

A server divides its default 16 event loops among its primaries. Without that, the second row would have had 128 event loops instead of 32.

An idle host polled both replicas of every member once a second, which is 128 requests with 64 partitions. The period now grows with the count, to 8 requests a second in all, and the pollers
wake up together. That took the idle gateway with 64 partitions from 22 to 14 ms of CPU time a second.

The fault test passes on partitioned pools, except where it fills the pool. `exhaust-data`, `exhaust-records` and `full-pool-faults` require that no call is refused below 7/8 of the
*pool's* capacity, and were refused from 45% on, because their few directories outside a cache tree were in one partition each.

## Files, failures and high-water marks

The manual had these details at 3dff1cef, and now has a summary.

### Creating a pool

Run the same command on each of at least three machines:

```sh
poolfs serve /dev/shm/pool --machines cache0,cache1,cache2,cache3 --size 256G --token-file /etc/poolfs/token
poolfs mount tcp://cache0+cache1+cache2+cache3 /mnt/pool --token-file /etc/poolfs/token
```

The default of `--partitions` is twice the machine count, up to 64. Another number must be at least the machine count. `--size` is the sum of all partitions, and each partition has
[two copies](../../docs/operations/replication.md). Give every machine the same `--partitions` when you create the pool. Later, a server takes the count from its files, or from another machine.

With *M* machines and *P* partitions, a machine has up to 2 × ⌈*P* / *M*⌉ files, `POOL`, `POOL.1` and so on, and serves them on consecutive ports from 7468.
The backups of its primaries are on different machines, so its failure adds at most one primary to each of those.

Each machine creates its own empty files. The first machine then formats the pool over the network, and logs `has formatted the pool`.
Until then, `mount` and `gateway` wait as for an unreachable server, and other commands refuse the pool. If the first machine is interrupted, it starts again at its next start.

| Other ways | Command |
|---|---|
| On one machine, for a test | `poolfs cluster up /dev/shm/farm --hosts 4 --servers 4 --replicas 2` |
| With one copy | `poolfs mkfs /dev/shm/pool --size 64G --partitions 4` creates `pool` and `pool1` to `pool3`. Move each file to its machine, serve it, and list the servers in that order: `tcp://a:7468,b:7468,c:7468,d:7468` |
| From another pool, or with another count | `poolfs export OLD_POOL \| poolfs import NEW_POOL`. See [Export](../../docs/operations/export.md) |

A partitioned pool is always reached through its servers. It cannot be mapped, and a member cannot be a DAX device.

### Failures

| Event | Effect |
|---|---|
| A server fails, with two copies | Requests to its partitions wait for the [failover](../../docs/operations/replication.md). Other requests continue. They can wait too if a partition has less than 5 MiB for each of `--max-hosts`, since a host then has few writers |
| A server is stopped, with one copy | Requests to its partition wait. So do joins, and listings of directories that are spread over all partitions. After a write to it has timed out, every call of that host waits |
| A server restarts while another is unreachable | The restarted partition is used only once the other answers, because every other member must confirm that it is no older copy |
| The URL has a wrong order, a missing or duplicate member, or a member of another pool | The command fails, and names the servers |
| A member with one copy in `/dev/shm` is lost in a reboot | The pool is lost. Create it again with `--force`, and mount again |
| A member is replaced by an older copy | Hosts refuse the pool, and name the member. Serve its latest file again |
| A file was in use when it was copied, or has lost its [log](../../docs/operations/durability.md#failures) | Stop all servers, run `poolfs fsck --accept --force` on one file of every member, serve them, and run `poolfs fsck` on the URL |

To back up or move a pool, stop all servers, and then copy all files. One member can also move alone while its server is stopped, if it keeps its address.

`fence`, `promote`, `fsck` and `upgrade --activate` take the pool's URL. Hosts get random indices, which `poolfs status` shows.

### Detecting an older copy

Each member holds a *high-water mark* for every other member: the latest batch of that member on which it depends. These events raise marks:

| Event | Marks |
|---|---|
| A commit that writes several partitions | Among those partitions |
| A host joins, leaves, expires or is fenced | All |
| Each second, on each host | One, in rotation. So after *P* seconds the marks cover all of that host's writes |

After a server has restarted, the first host that needs it compares its history with all marks, and records the result in that member. Other hosts only load that record.
A running host also notices by itself that a member lacks a batch that it has seen. The loss of a partition's last *P* seconds of local changes therefore goes unnoticed only if
every host that saw them was killed or is paused. The pool is still consistent then, and a paused host refuses it when it resumes.
