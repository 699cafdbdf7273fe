# A daemon that is not root fails the open of a moved directory

**Who found it.** Independent testing with build tools.

**How it shows.** Another host moves each directory once. Several processes list it, while their host renames an unrelated file across directories. `opendir` gives ESTALE. Release b65b642 does that far more rarely.

**Cause.** A log of the replies showed only the ESTALE of [an OPENDIR whose node no path leads to](flock-of-moved-directory-is-granted-twice.md), once for each failed call.
By reading, a refused move has used up the kernel's one repetition. The node was replaced by the alias of another thread's repeated lookup, which the daemon could not recognize as a revalidation without kernel stacks.

**First fix.** Before it gives such a lookup an alias, the daemon looks the name up on its own mount. That [ends only beside a revalidation](local-rename-detaches-submount.md), which then keeps its node.
Before, 12 of 12 runs failed within 47 moves. With it alone, 5 of 12 runs of 40 s failed, three of them after more than 690 moves. b65b642 passed 3 of 3.

**Second fix.** Such an OPENDIR waits until the polling thread has the node's lock in the pool, with which it needs no proxy lock. ESTALE follows only after 2 s.
With it alone, 9 of 9 runs of 40 s passed. With four more processes on two hosts that take `flock` of the directories, 3 runs had no error and no double grant in about 5,900 moves and 30,000 locks.

**Cost.** Such a lookup that is no revalidation takes at least 2 ms longer. Such an open waits for its time slice, and for 2 s if a program or a paused host keeps the lock.

**Test.** `tests/regressions/access/unprivileged_daemon_fails_listing_of_moved_directory.py`, which depends on the race.

**Still open.** Independent testing of the clients found that the open still gives ESTALE if the other host keeps the directory's `flock` beyond the 2 s of that wait, in 3 of 3 runs.
Waiting longer would let a paused host stall listings, and opening without a lock could give two holders. No other fix was tried. `access/unprivileged_daemon_fails_listing_of_locked_directory` is the expected failure.
