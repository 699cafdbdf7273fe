# getcwd gave ENOENT in a directory that was claimed by rename

**Who found it.** Independent testing of transports and privileges.

**How it showed.** Workers on two hosts renamed `queued/N` to `running/N`, and the winner entered `running/N/sub`. Its `getcwd` gave ENOENT for good, in about 1 of 150 claims.
A loser's `stat` gave ESTALE, for the reason of [another bug](open-below-moved-directories-gives-estale.md).

**Cause.** A lookup that returns another node than the kernel's entry has makes it drop that entry. A trace of the requests showed that the winner had entered an alias, after a refused move.
A loser's `stat` had found the old node, and the repair in its GETATTR made that the preferred one again.

**Fix.**

- A GETATTR that directly follows its thread's lookup of the directory repairs the path only while no alias has replaced the node.
- A lookup returns the node that the name has, if that is of the same directory, unless a repair has asked for another.
- A revalidation gets no alias for a refused move, since it moves nothing. Without the kernel's stack, that is assumed for a node that has been used under the name.
- A failed lookup of a directory's former name schedules a repair, because it may have revalidated the entry that has moved since.

**Failed attempt.** The last three, and a check for an alias only at the start of the repair, still failed within 1,400 claims: each further attempt of the repair preferred its node again.

**Test.** `tests/regressions/mount/claimed_directory_gives_enoent_or_estale.py`, and `CallerStateTest`.

**What remains.** By reading: a lookup of a moved directory's old name makes the kernel drop its entry, so `getcwd` below it gives ENOENT until the next repair, within about a second.
If programs are in two nodes of one directory, only one has a path, and `open` or `fstat` of the other takes it.
