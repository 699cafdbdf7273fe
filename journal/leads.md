# Rarer cases and untested leads

Nothing here has a script. Unless a line says that it was run, it comes from reading the code.

## Limits of fixes

The page of each bug has the details.

- A fault on a file's last page beside a local append can [fail the page's saving](bug-write-back-zeroes-appended-records.md) with EIO.
- A write from a mapping of its own file can [fail a later store of zero](bug-zero-store-after-hole-punch-is-lost.md) into a refilled hole with EIO, if the daemon cannot see the punching thread wait.
- Some [timeouts of the mount](mount-timeouts.md) can still decide an answer, and some [valid calls fail](bug-valid-calls-fail.md).
- Readaheads of one page can [deadlock a handover](bug-readahead-deadlocks-handover.md) if both hosts have more of them than the kernel's limit, which is `fuse.max_user_bgreq` without root.
- A lookup of an io_uring worker in an outage may be taken for part of its later calls, since they have [no distinct arguments](bug-call-at-end-of-outage-uses-moved-directory.md).
- Even root's daemon holds its mount while it copies that for a first descriptor, as for a directory that another host waits for. An `umount` in those microseconds would give EBUSY.
- Before Linux 6.14, a removed file's name can [give EINTR](bug-rename-gives-eintr-for-unrelated-name.md) for 2 s after the move of a directory that has a mount below it.
- A directory that is first opened just after an outage can be [locked before the next heartbeat](bug-directory-flock-is-granted-before-heartbeat.md).
- With neither a free record nor a free block, a file's first fault [raises SIGBUS](bug-fault-raises-sigbus-without-free-record.md) even in a range of `fallocate`.
- [Some writers](bug-program-of-earlier-writer-is-unprotected.md) do not keep a program from starting. A host that stops while it runs a program, or just after its exit, keeps others from changing it in place for up to a lease.
- A change that is delayed for under 0.1 s can [leave its directory's times unchanged](bug-delayed-change-keeps-directory-time.md). `fallocate` beside four truncations can [give ENOSPC and still set the size](bug-fallocate-succeeds-without-reservation.md).
- After `poolfs fence` of a host that had not expired, its last writes are missing from a tree's size until `cache create` is repeated.
- `export` can [miss a renamed hard link](bug-export-omits-renamed-hard-link.md) of a file that is also linked or written continually.
- `prune --created-*` can [miss a continually moved entry](bug-prune-misses-repeatedly-moved-entry.md#limits) of another user unless root runs it. `--max-size` and `--max-age` can miss one that moves during their scan.
- Two paths fit two layouts each. `ac/ac/acac…` is [no entry](bug-git-lfs-objects-are-evicted.md), and beside a directory `ROOT/cas/cas`, `ROOT/cas/ac/ac…` is [an action result](bug-bazel-root-named-cas-refuses-results.md), whose digest is not checked.
- [Any user can restart listings](bug-any-user-restarts-listings.md) while over half of the records are used. A [moved entry stays immutable](bug-moved-entry-stays-immutable.md).
- Under `poolfs run`, a program with both `__asan_default_options` and its own `ASAN_OPTIONS` must add `verify_asan_link_order=0`.
- Outside the daemon's PID namespace, an `O_PATH` descriptor of a FIFO, socket or device can [give ESTALE](bug-other-pid-namespace-create-gives-estale.md) if another host renamed it during the `open` (run).
- `getcwd` can [give ENOENT](bug-claimed-directory-gives-enoent.md) for about a second after a lookup of a moved directory's old name.

## Admitted earlier, and not attempted

- An operation whose attempt takes over 0.27 s can [retry without end](starvation.md). With a round trip of 40 ms and 2,000 PUTs a second, `cache create` took over 45 s (run).
- The [pool time](pool-time.md) can step back. Each reboot of a diskless host [leaks a host record](reboot-proof.md). [Memory grows](daemon-memory.md) with frequent fences.
- Two failures in the last milliseconds of a move need `poolfs promote`.
- Only a remote host or `poolfs fence` recovers a crashed remote host's record (run): a mapped host cannot revoke its connections.
- After a daemon's crash, containers get ENOTCONN for good. Two waits ignore SIGKILL in an outage.
- Stalls of 2 to 5 s and failovers without a fault were each seen a few times, and are unexplained.

## Leads

- During `mount --replace`, a lookup that is preempted between two mounts may [give ENOENT](bug-replace-propagates-into-sandboxes.md#limits).
- A later step of a punch can grow the inode's record with emergency priority. A loan that ends beside a truncation may give its blocks to the pool.
- On a mapped pool, a loan that a killed caller has left waits for its worker's next use. A later loan of the host overwrites its record.
- On a full pool, an `ftruncate` that extends a file within its reserved blocks gives ENOSPC. A file keeps its spare blocks if another handle writes the reserved ones (both run).
- A written range that version 1.1 had reserved gave ENOSPC after the upgrade (run once); repeating `fallocate` should reserve it.
- A rename over an empty directory unmounted a tmpfs below it in 1 of 4 runs (run). A large AIO write to a program that another host starts can give ETXTBSY and still store its later parts (run). Beside a ccache load, a third of the runs of `prune --created-by` exit with 1 (run).
- If all hosts unmount just after a change of a file with links in two trees, `status` has a wrong size until the next write (run).
- On a mapped pool, SIGKILL did not end a write's 2 s wait for ETXTBSY. Opening an ELF interpreter for writing gives ETXTBSY while another host's program uses it, unlike on that host (both run).
- `export` may omit a moved file silently if a birth time lies in the future. Its retry after EIO may write a group of hard links twice.
- A queued asynchronous write may confirm a later truncation's size too early. A daemon at its thread limit may miss a directory's outage lock.
- `import` pins the sealed directories of an `--include-sealed` export (run).
- `mkfs` pins the directories of a sealed link's target that is sealed only through another hard link, which version 1.1 did not. If their owner or mode was changed there, the import of its export may end at them (read).
- A process with a mapping and a write lease gets SIGIO when another host faults (run).
- `upgrade --base-checksums` may checksum a primary's damaged page. An old machine that restarted without its files reverted a move (run once).
- A rename's ENOTDIR and EISDIR may come from two lookups of different instants. A write to a program may fail on a pool without a free record, since it stores a lock record.
- Outside the daemon's PID namespace, `fsetxattr` and `futimens` of a directory that is being moved [stall for 2 s](bug-setxattr-of-moved-directory-deadlocks.md), and can give ESTALE (run).
- `mount --replace` makes a slave mount private, and gives a shared one a new peer group (run). A delayed lookup may give `lseek` an old size if the file returns to exactly the cached one.
- A daemon that is killed during the switch of `mount --replace` leaves an empty tmpfs beneath the mount.
- If another pool's file is copied over that of a running replica, new mounts fail although its partner serves (run).
- Outside the daemon's PID namespace, calls on a FIFO are 28 times slower since its lookups probe the parent's lock (run once).
- The first join does not notice a server of version 1.1 on another machine with the same DAX device, or one that starts at that instant.
- `allocate()` may ignore its stop token, and a refused one leaves the mark for reserved overwrites.
- In 2 of about 130 recorded histories, `poolfs run` served no open on a host without a fault (run). The results were right. It did not recur on 300 new mounts. A process whose connection has failed uses the mount until the next mount event, which costs only time.

## Not tested

DAX devices and their write-back order, `check-fabric`, the systemd units, a power loss with files on disk, and `mount --replace` on an id-mapped mount.
CI runs nearly all regression scripts only on the machine's own kernel. 82 of them ran once in guests with Linux 6.1 and 6.12.
