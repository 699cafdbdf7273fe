# The loser of a race with `RENAME_NOREPLACE` got EEXIST

**Who found it.** Independent testing with recorded histories. Version 1.1 has it too.

**How it showed.** Two hosts rename one source to one target. In 820 of 2,000 races the loser got EEXIST, although the two names never existed together. It should get ENOENT.

**Cause.** The winner's rename falls between the loser's two lookups, and the kernel answers EEXIST for a target that exists, without a request.

**First fix.** If the daemon sees that the target is the file that the thread has just found under another name, it reports the target as absent. The kernel then sends the rename, which the pool decides at one instant.

**What that missed.** A LOOKUP does not say whether it is for the source, for which that answer would be wrong. The daemon tells them apart by the caller's paths, which fails if their last names are equal.
A directory or a symbolic link could also be an inner name of a path. With `queued/N` and `claimed/N`, 244 of 2,000 losers still got EEXIST.

**Second fix.** In those cases the lookup gives ESTALE, which is right for the source, the target and an inner name alike: the kernel repeats the whole call, and finds no source. Now 0 of 2,000 get EEXIST.

| Option | Outcome |
|---|---|
| ESTALE for every rename, in place of the alias | In a prototype, `claimed_directory_gives_enoent_or_estale` failed, since a move of a directory needs the kernel's one repetition too |
| ESTALE in place of the first fix too | Less code, but by reasoning a file that two hosts rename back and forth would give ESTALE to programs. The first fix needs no repetition, so it stays |
| ESTALE without clearing the thread's record | By reasoning, a valid call fails: if the lookup was the source's, the repetition meets the same record |
| ESTALE for a revalidation | The kernel then looks the name up again within the same attempt, and the cleared record no longer shows the race. So a known revalidation gets the alias, and the lookup after it gets ESTALE |

**What remains.** EEXIST is still possible for a caller that the daemon cannot trace or that is outside its PID namespace, since a rename without flags sends the same lookups.
A daemon that is not root cannot recognize a revalidation, so it also gives EEXIST if the kernel had an outdated entry for the target.
Nor is a source detected that was removed while another file got the target's name: see [the kernel's two lookups](../leads/leads-of-names.md#a-renames-error-from-two-instants).

**Cost.** Up to three more inspections of the caller in such a race, and none otherwise.

**Test.** `KernelRaceTest.ExclusiveRenameThatLosesBetweenItsLookupsFindsNoSource`. `ExclusiveRenameWithEqualNamesThatLosesFindsNoSource` and `operations/racing_noreplace_rename_sees_both_names` have equal last names.
`ExclusiveRenameOfAFileThatWasSeenUnderAnotherNameSucceeds` has the valid call. `access/untraceable_noreplace_rename_sees_both_names` shows what remains.
