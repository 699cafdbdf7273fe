# Why each remaining loss and wrong answer is open

This directory has one file for each bug. The table covers each **Loss** and **Wrong** row under "Bugs" in the [known issues](../../docs/known-issues.md#bugs), and each such [lead](../leads/leads.md#possible-losses-and-wrong-answers).
The limits of the kernel have [their own proofs](../mount/kernel-limits.md). The patches beside this file apply to 3281210c.

- **Proof:** two histories that need different results look equal to poolfs.
- **Failed:** a fix was built and run, and left the bug or broke something else.
- **Too costly:** a fix was built, and passes the script. Its measured cost was judged worse than the bug, so a fix exists.

| Case | Class | Status | Evidence |
|---|---|---|---|
| A store during a local resize | Loss | [Proof](store-into-extended-page-is-lost.md) | The extension and the store can both follow the daemon's last access, and the kernel then zeroes the page |
| An AIO write beside the inode's lock | Wrong | [Failed](asynchronous-write-is-appended.md) | Waiting for the matching append failed true appends on all four transports |
| `RLIMIT_FSIZE` of an untraceable process | Wrong | [Too costly](truncate-checks-limit-against-stale-size.md) | Always refreshing stalls an `unlink` in the root for 2.1 s |
| A failed asynchronous write is partly stored | Wrong | [Proof](../leads/leads-of-pages.md#losses-and-wrong-answers) | A WRITE names neither its call nor the other parts |
| `fallocate` gives ENOSPC and sets the size | Wrong | [Failed](fallocate-succeeds-without-reservation.md) | Without the limit of attempts, no call returns beside a truncation every 5 ms |
| A rename detaches a mount without protection | Loss | [Failed](../mount/submounts-keep-their-names.md#options) | Confirming the old name gave a removed name after 458 of 74,130 renames. A mark that outlasts the lease would let a dead host block renames for good |
| A directory's times miss a change | Wrong | [Too costly, and failed](delayed-change-keeps-directory-time.md#a-shorter-delay-open) | A check by the writer adds two round trips to a publication. One by the reader set the time back after 10 of 1,200 delayed changes |
| A rename's errno is of two instants | Wrong | [Too costly](../leads/leads-of-names.md#a-renames-error-from-two-instants) | Checking the source again doubles the time of a remote rename between directories, and can give ESTALE |
| EEXIST for an untraceable `RENAME_NOREPLACE` | Wrong | [Failed](racing-noreplace-rename-sees-both-names.md) | ESTALE for every rename took the kernel's one repetition from moves of directories |
| A directory's `flock` at the thread limit | Wrong | [Too costly](daemon-at-thread-limit-grants-directory-flock.md) | It takes a thread for each open directory |
| A removed directory has an internal name | Wrong | [Failed](listing-of-removed-directory-gives-estale.md#an-attempt-to-keep-the-name) | With its former name, up to 55% of the listings of a replaced directory gave ESTALE |
| A torn copy within one tick | Loss | [Too costly](torn-copy-within-one-tick-is-accepted.md#an-attempt-with-store-counters) | Exact counters cost 15% of a publication, or cap the pool at 90,000 a second |
| A torn copy of a grown durable replica | Was a loss | [Fixed if it counts as restored](torn-copy-of-grown-replica-is-recovered.md) | The recovery verifies the added blocks. A restore in place after a kill is the case of killed and restored replicas below, and its changed blocks give EIO |
| Both block devices are rolled back | Loss | [Proof](restored-replicas-serve-without-notice.md) | Every byte and inode equals that of an earlier valid start |
| Durable replicas are killed and restored | Loss | [Proof](restored-durable-primary-overwrites-backup.md#what-remains) | The files have the same bytes and inodes as after a power loss at the time of the copy |
| A host resumes after a false `--powered-off` | Loss | [Proof](../core/fence-only-on-proof.md) | A paused host looks dead, and any check of its own precedes its store |
| Other data in a cache's layout is evicted | Loss | [Proof, and failed](eviction-splits-extracted-archive.md) | Both files come from the same calls. Without layouts, the pool fills |
| A tree's size after the last unmount | Was wrong | [Marked](unmount-leaves-size-of-linked-file-outdated.md) | `status` says that the size may be outdated. A recount at the unmount takes 9 s for a million files |
| `export` lacks a renamed link | Wrong | [Proof, and failed](../servers/export-by-versions.md#an-attempt-at-the-renamed-link) | `link` and `unlink` leave the same state as the rename. Without its exceptions, the export still lacked the name |
| A user's `prune` misses another user's entry | Wrong | [Too costly](../cache/prune-by-tree-index.md#an-attempt-at-another-users-entries) | The fix shows each user the structure and the times of private directories |
| A one-copy partition is restored with its log | Loss | [Proof for one server](restored-partition-loses-last-changes.md) | No member can tell by itself. A second server in each write was not built |
| `link` of a replaced source | Wrong | [Partly fixed](link-of-republished-entry-gives-enoent.md) | The kernel refuses an inode with the link count 0 by itself. Hiding that count was not tried |
| A descriptor that has never locked ignores its process's broken lock | Loss and wrong | [Not attempted](second-descriptor-ignores-broken-lock.md) | The check would put a mount-wide mutex into every read |
| A short `writev` beside a fence | Wrong | [Partly fixed](short-append-omits-stored-part.md) | A WRITE does not say whether it is a later part of a call |
| A rename's errno in a partial outage; a mount on a file; `getcwd`; `writev`; six library calls | Loss or wrong | Not attempted | Each has a script |
| Lead: a refresh assumes a reply after 2 s | Wrong | [Failed](../leads/leads-of-pages.md#losses-and-wrong-answers) | Without the assumption, a valid call waited 60 s and got ESTALE. The bug was not reproduced |
| Lead: an append's later part after a stop of 5 s | Loss | [Failed](later-part-of-append-overwrites-data.md#a-stopped-thread) | EAGAIN at each timeout failed the append of a single host |
| Lead: a write returns early at the thread limit | Wrong | [Failed](../leads/leads-of-pages.md#a-write-at-the-thread-limit) | Waiting deadlocked the mount in 2 of 2 runs |
| Lead: ENOENT during `mount --replace`, and an old size from `lseek` | Wrong | [Not reproduced](../leads/leads-of-names.md) | 2.3 million and 130,133 calls were right. No fix was tried |
| Lead: a queued write confirms a truncation | Loss | [Not reproduced](../leads/leads-of-pages.md#losses-and-wrong-answers) | 103,000 rounds were right. No fix was tried |
| Lead: a program starts beside some writers | Wrong | [Clear error](program-of-earlier-writer-is-unprotected.md) | The writer's next change gives ETXTBSY. A mark for every writer was not built |
| Lead: a directory's times after a death or an eviction | Wrong | [Failed](delayed-change-keeps-directory-time.md#a-shorter-delay-open) | As above, for the reader's check |
| Lead: a copy from an earlier crash | Loss | [Fixed](restored-replicas-serve-without-notice.md) | `DamagedPageTest.FilesRestoredFromAnEarlierCrashWaitForTheOperator` |
| Lead: a server of version 1.1 on another machine | Wrong | [Proof](../leads/leads-of-servers.md#an-older-server-on-another-machine) | The device has the same bytes whether that server is idle or gone |
| Lead: SELinux after a presumed lookup | Wrong | [Proof](../leads/leads-of-other-areas.md#a-security-module-after-a-presumed-lookup) | Another host can always create the target after its LOOKUP |
| Lead: a forced promotion whose file is lost | Loss | [Proof](restored-file-serves-beside-outdated-partner.md#the-sole-file) | Only the lost file and the arbiter's memory recorded it |
| Lead: the pool time steps back | Wrong | [Proof](../core/pool-time.md#stepping-back) | Nothing shows which clock was wrong |
| Lead: two paths fit two layouts | Wrong | [Proof](bazel-root-named-cas-refuses-results.md) | The path is the only input |
| Lead: new bytes under an old `ETag` | Wrong | [Fixed](get-sends-new-bytes-under-old-entity-tag.md) | A mutable file is hashed before its response starts |
