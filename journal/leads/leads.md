# Rarer cases and untested leads

This lists what is still open and is not among the [known issues](../../docs/known-issues.md). Nothing here has a script. Unless a line says that it was run, it comes from reading the code.
The classes and attempts are recorded by area: [names](leads-of-names.md), [pages](leads-of-pages.md), [descriptors](leads-of-descriptors.md), [submounts](leads-of-submounts.md),
[servers](leads-of-servers.md), [tools](leads-of-tools.md) and [the others](leads-of-other-areas.md).

## Possible losses and wrong answers

[The audit](../bugs/README.md) has the proof or the attempt for each.

- After 2 s without the inode's lock, a refresh [assumes](../mount/mount-timeouts.md) that the kernel has applied an earlier reply. A starved thread reached only 0.47 s (run).
- After a request thread has stopped for 5 s, a later part of an asynchronous append can [overwrite what another host appends](../bugs/later-part-of-append-overwrites-data.md#a-stopped-thread) between two requests of the daemon. An append before the stop is kept (run).
- Once slots or threads have run out, a `write` [returns before its pages are dropped](leads-of-pages.md#a-write-at-the-thread-limit) (run). No mapping showed old bytes on Linux 7.3, and waiting instead deadlocks the mount.
- These were tried, and not reproduced: ENOENT from a lookup [during `mount --replace`](../bugs/replace-propagates-into-sandboxes.md#limits), an old size from `lseek` after a delayed lookup, and a queued asynchronous write that confirms a later truncation too early.
- [Some writers](../bugs/program-of-earlier-writer-is-unprotected.md) do not keep a program from starting. Their next change gives ETXTBSY.
- A directory's times can also [miss a change](../bugs/delayed-change-keeps-directory-time.md) whose host dies just after the commit, or that belongs to a group of evictions.
- The first join [cannot notice](leads-of-servers.md#an-older-server-on-another-machine) a server of version 1.1 on another machine with the same DAX device, or one that starts at that instant.
- On a mount that presumes lookups, a `rename` can replace a file although an SELinux policy forbids its `unlink`. [The attempt with Landlock](leads-of-other-areas.md#a-security-module-after-a-presumed-lookup) missed no check, and SELinux needs a policy for the whole machine, so it was not run. `--presume-lookups=no` avoids it.
- A forced promotion is [not noticed](../bugs/restored-file-serves-beside-outdated-partner.md#the-sole-file) by its stopped partner if the promoted file is then lost.
- The [pool time](../core/pool-time.md#stepping-back) can step back by more than a day.
- Two paths fit two layouts each. `ac/ac/acac…` is [no entry](../bugs/git-lfs-objects-are-evicted.md), and beside a directory `ROOT/cas/cas`, `ROOT/cas/ac/ac…` is [an action result](../bugs/bazel-root-named-cas-refuses-results.md), whose digest is not checked (run).

## Calls that fail or wait

**Mappings, writes and programs**

- A fault on a file's last page beside a local append can [fail the page's saving](../bugs/write-back-zeroes-appended-records.md) with EIO.
- A write from a mapping of its own file can [fail a later store of zero](../bugs/zero-store-after-hole-punch-is-lost.md) into a refilled hole with EIO, if the daemon cannot see the punching thread wait.
- Readaheads of one page can [deadlock a handover](../bugs/readahead-deadlocks-handover.md) if both hosts have more of them than the kernel's limit, which is `fuse.max_user_bgreq` without root.
- A process with a mapping and a write lease gets SIGIO when another host faults (run).
- An io_uring append of 8 MiB to a memory server often [stalls for 5 s](leads-of-pages.md) (run).
- On a mapped pool, SIGKILL did not end a write's 2 s wait for ETXTBSY. Opening an ELF interpreter for writing gives ETXTBSY while another host's program uses it, unlike on that host (both run).
- The other [timeouts of the mount](../mount/mount-timeouts.md) end in an error or a wait.

**Full pools and reserved blocks**

- With neither a free record nor a free block, a file's first fault [raises SIGBUS](../bugs/fault-raises-sigbus-without-free-record.md) even in a range of `fallocate`. A write to a program may fail without a free record, since it stores a lock record.
- A later step of a punch can grow the inode's record with emergency priority. A loan that ends beside a truncation may give its blocks to the pool.
- On a mapped pool, a loan that a killed caller has left waits for its worker's next use. A later loan of the host overwrites its record.
- On a full pool, an `ftruncate` that extends a file within its reserved blocks gives ENOSPC. A file keeps its spare blocks if another handle writes the reserved ones (both run).
- A written range that version 1.1 had reserved gave ENOSPC after the upgrade (run once); repeating `fallocate` should reserve it.
- `allocate()` may ignore its stop token, and a refused one leaves the mark for reserved overwrites.

**Names, mounts and namespaces**

- `getcwd` can [give ENOENT](../bugs/claimed-directory-gives-enoent.md) for about a second after a lookup of a moved directory's old name (run).
- In an outage, uncommon calls [give ENOMEM](../mount/confirming-names-without-the-pool.md) instead of EIO. Two waits ignore SIGKILL then.
- Outside the daemon's PID namespace, an `O_PATH` descriptor of a FIFO, socket or device can [give ESTALE](../bugs/other-pid-namespace-create-gives-estale.md) if another host renamed it during the `open`.
  `fsetxattr` and `futimens` of a directory that is being moved [stall for 2 s](../bugs/setxattr-of-moved-directory-deadlocks.md), and calls on a FIFO are 28 times slower (all run).
- On a mapped pool, root's daemon holds its mount while it copies that for a first descriptor. An `umount` in those microseconds would give EBUSY.
- On a host with a writable mapping, a directory's `flock` can outlast its `close` by one round of polls.
- `mount --replace` makes a slave mount private, and gives a shared one a new peer group (run). A daemon that is killed during the switch leaves an empty tmpfs beneath the mount.
- After a daemon's crash, containers get ENOTCONN for good.

**Hosts and servers**

- Deleted files count towards the threshold of eviction until they are freed. At 3 GB/s of uploads and deletions, hosts therefore [evicted recent entries](../speed/roofline-and-missed-targets.md#wrong-guesses) of a small tree (run).
- An operation whose attempt takes over 0.27 s can [retry without end](../core/starvation.md). With a round trip of 40 ms and 2,000 PUTs a second, `cache create` took over 45 s (run).
- [Any user can restart listings](../bugs/any-user-restarts-listings.md) while over half of the records are used. [Memory grows](../mount/daemon-memory.md) with frequent fences.
- Only a remote host or `poolfs fence` recovers a crashed remote host's record (run): a mapped host cannot revoke its connections.
- Two failures in the last milliseconds of a move need `poolfs promote`. An old machine that restarts without its files [reverts a move](leads-of-servers.md#an-old-machine-without-its-files-reverts-a-move) (run once).
- If another pool's file is copied over that of a running replica, new mounts fail although its partner serves (run).
- Stalls of 2 to 5 s and failovers without a fault were each seen a few times, and are unexplained.

**Tools**

- Beside a ccache load, a third of the runs of `prune --created-by` exited with 1 (run). That was not repeated since `prune` [uses the tree's index](../cache/prune-by-tree-index.md).
- Under `poolfs run`, a program with both `__asan_default_options` and its own `ASAN_OPTIONS` must add `verify_asan_link_order=0`.
- In 2 of about 130 recorded histories, `poolfs run` served no open on a host without a fault (run). The results were right. A process whose connection has failed uses the mount until the next mount event.
- Each stalled upload, and each stalled download of up to 2 MiB, keeps up to 4 MiB in the daemon until the idle timeout. `poolfs go-cache` holds a whole output in memory.
- `machine add` does not notice beforehand that a target's port is in use. The move then waits, and that server cannot restart (seen once, without a script).

## Not tested

Real DAX devices and their write-back order, `check-fabric` on them, and `poolfs-gateway@.service`.
CI runs nearly all regression scripts only on the machine's own kernel.

## Unexplained

- In one of about 35 silent failovers, one request of a healthy gateway had not returned after 13 s. That was before writes [released their writers](../servers/writers-during-failover.md), and there is no stack.
- One of four remote daemons unmounted by itself 5 s after its start, as it does after SIGTERM, in one run of `cache/saturated_hosts_miss_budget`. Other tests ran outside namespaces on that machine, so a signal to a reused process ID is possible.
