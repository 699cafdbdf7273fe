# The loser of a race with `RENAME_NOREPLACE` gets EEXIST (narrowed)

**Who found it.** Independent testing with recorded histories. Version 1.1 has it too.

**How it shows.** Two hosts rename one source to one target. In 820 of 2,000 races the loser got EEXIST, although the two names never existed together. It should get ENOENT.

**Cause.** The winner's rename falls between the loser's two lookups, and the kernel answers EEXIST for a target that exists, without a request.

**Fix, in part.** If the daemon sees that the target is the file that the thread has just found under another name, it reports the target as absent. The kernel then sends the rename, which the pool decides at one instant.

**Still open.** A LOOKUP does not say whether it is for the source, for which that answer would be wrong. The daemon tells them apart by the caller's paths, which fails if their last names are equal or it may not read them.
A directory or a symbolic link could also be an inner name of a path. Nor is a source detected that was removed while another file got the target's name.

**Cost.** One more inspection of the caller in such a race.

**Test.** `KernelRaceTest.ExclusiveRenameThatLosesBetweenItsLookupsFindsNoSource`. `operations/racing_noreplace_rename_sees_both_names` has equal last names, and is an expected failure.
