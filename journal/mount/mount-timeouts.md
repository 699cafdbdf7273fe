# The timeouts of the mount

No fixed wait should decide an answer. This lists each one in `src/frontend/fuse` and `src/frontend/caller` whose expiry a caller can notice.
"Counted" time is that of `DeadlockTimer`, which leaves out waits for the metadata server and pauses of the daemon.

| Wait | Limit | At its expiry |
|---|---|---|
| Refresh of the attributes (`kRefreshTimeout`) | 60 s counted; 2 s in a WRITE | ESTALE |
| Other loopback calls (`LoopbackClient::kTimeout`) | 2 s counted | ESTALE for a path or the hidden directory; an error for a directory lock; an invalidation in place of a read of cached pages |
| The inode's lock in a refresh | 2 s counted | **Assumes** that the kernel has applied an earlier SETATTR or LINK reply. Wrong only if its thread has not run for that long |
| Earlier parts of an asynchronous or uninspected append (`kPartTimeout`, `kUnknownPartTimeout`) | 5 s or 0.2 s counted | After 0.2 s, [EAGAIN](../bugs/later-part-of-append-overwrites-data.md) unless the cached size is current. After 5 s without a commit in progress, EAGAIN if the write is known to be a later part or another host has changed the size, and otherwise **it goes on** |
| Their inspection (`kPartInspectionTimeout`) | 50 ms | Waits as an append does |
| Write-back for `stat` (`kStatTimeout`) | 2 s | Saves the pages by comparison |
| WRITEs after a snapshot | 2 s counted | Another host's later write to the page gives a false EIO |
| Refresh after a read beyond a mapping's cached size | 2 s counted | The read returns, and the size stays old until the periodic refresh |
| Handover of a mapping lock | 0.2 s counted, then doubled | It starts again |
| Refresh of the other files when a fault takes a mapping lock | 2 s counted | The fault succeeds, and [the refresh goes on](../bugs/mapping-lock-refreshes-no-other-file.md) |
| The hidden name at a first fault (`kNodeNameTimeout`) | 100 ms | Later calls drop more pages |
| Invalidation after a write, and an extension's wait for a refresh (`kExhaustionTimeout`) | [None](../bugs/write-returns-before-pages-are-dropped.md), but 1 s counted once slots or threads have run out | The write returns, and a mapping has the old bytes until the queued invalidation runs |
| Eviction of unused pages | 2 s counted | The mapping lock stays until it is requested |
| Inspection of a caller (`kInspectionTimeout`, `kAddressSpaceTimeout`) | 5 s, 30 s | EAGAIN for a transfer; otherwise the call counts as unknown, as does a thread that runs for 1 s without sleeping |
| Repair of a path (`kMaxAttemptCount`) | 32 attempts | ESTALE |
| A running program or its writer (`retry_while_running`) | 2 s of sleeps | ETXTBSY; [see below](#the-waits-for-a-release) |
| A lock whose handle is closing (`kReleaseTimeout`, `kClosingTickCount`) | 2 s of sleeps | EAGAIN; [see below](#the-waits-for-a-release) |
| `unpin` of a directory in use (`kUseTimeout`) | 2 s | An error |
| A thread's records (`kLifetimeTickCount`) | 10 s; 2 s for a repeated call | The next request counts as a new call |

The two rows in bold can still decide an answer. Each ends a wait that can otherwise be a deadlock, and [removing either failed](../leads/leads-of-pages.md):

- The inode's lock. The daemon cannot always tell whether a GETATTR holds that lock, and the kernel does not show who does. Reading the attributes back does not prove that the reply was applied, since a lookup can have set the same values.
- Earlier parts. A WRITE does not say whether it is the first of its call. Waiting without a limit would hang a write that has no earlier part. The parts of a right call can also reach the 5 s, if they overtake each other, so EAGAIN would fail that call.

## The waits for a RELEASE

Both waits end in a refusal and never in a grant. The refusal is wrong if the holder's daemon has not handled a RELEASE 2 s after the `close` or exit.

The kernel offers nothing to wait for instead. `fuse_flush` in `fs/fuse/file.c` sends only the handle and the lock owner, so no request says that a
`close` is the last, and a program's exit sends no FLUSH for its executable. `fuse_file_put` sends the RELEASE in the background, except for `fuseblk`
and similar mounts. A daemon that is paused just after such a call has returned leaves the same pool as one whose program goes on.

| Option, by reasoning | Outcome |
|---|---|
| Wait until the holder's host answers | A paused host stalls a non-blocking call for a lease |
| Another errno at the timeout | A lock that is really held gives an error that programs do not expect |
| Release at the FLUSH if `/proc` shows no other descriptor | It misses descriptors in sockets, in rings and in other PID namespaces, which gives two holders |
