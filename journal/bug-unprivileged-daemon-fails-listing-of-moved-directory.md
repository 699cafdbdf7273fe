# A daemon that is not root fails the open of a moved directory (partly open)

**Who found it.** Independent testing with build tools.

**How it shows.** Another host moves each directory once. Several processes list it, while their host renames an unrelated file across directories. `opendir` gives ESTALE. Release b65b642 does that far more rarely.

**Cause.** A log of the replies showed only the ESTALE of [an OPENDIR whose node no path leads to](bug-flock-of-moved-directory-is-granted-twice.md), once for each failed call.
By reading, a refused move has used up the kernel's one repetition. The node was replaced by the alias of another thread's repeated lookup, which the daemon could not recognize as a revalidation without kernel stacks.

**Fix.** Before it gives such a lookup an alias, the daemon looks the name up on its own mount. That [ends only beside a revalidation](bug-local-rename-detaches-submount.md), which then keeps its node.
Before, 12 of 12 runs failed within 47 moves. Now 5 of 12 runs of 40 s fail, three of them after more than 690 moves. b65b642 passed 3 of 3.

**Cost.** Such a lookup that is no revalidation takes at least 2 ms longer.

**Open.** The remaining failures were not analysed. By reading, any holder of the parent's lock blocks the daemon's lookup too.

**Test.** `tests/regressions/access/unprivileged_daemon_fails_listing_of_moved_directory.py`, an expected failure. No test guards the lower rate.
