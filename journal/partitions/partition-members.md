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
