# A racing `rmdir` or `rename` made a live directory look empty

**Who found it.** Independent testing of the mount. The last release has it too.

**How it showed.** One host had `current` open and repeated `rmdir("current")`. Another renamed it to `archive` and created an empty `current`.
Within 300 rounds, the descriptor listed nothing and refused to create files, for good. With `rename("staging", "current")` in place of `rmdir`, it took 3 rounds.

**Cause.** RMDIR and RENAME acted on whatever the name had by then. After their success, the kernel sets `S_DEAD` on the directory that it had looked up.

**First fix.** The transaction requires that the name still has the directory of the thread's latest LOOKUP, and otherwise fails with ESTALE. The kernel then repeats the call with new lookups.

**What that missed.** The kernel repeats a call only once, so the daemon set no condition where the repetition might be used up: after an ESTALE, after a move that the kernel might have refused,
and for every caller outside its PID namespace. In the last two cases one race sufficed: the descriptor was empty in round 42 and in round 2 of the scripts below.

**Second fix.** Every RMDIR and RENAME is checked, so a second race gives the program ESTALE instead of a directory that looks empty.
For callers outside the PID namespace, the request may remove a directory only if all their lookups of the name have returned it since the parent's lock was last taken. The kernel holds that lock from the call's lookup to its request.
A directory that has been removed meanwhile is no obstacle, since the kernel's mark is true for it. The daemon then repeats the transaction itself.

| Option, by reasoning | Outcome |
|---|---|
| The record of the name for all callers, without the thread's | One mechanism fewer. But any lookup from before another host's replacement of the directory then costs the repetition, without a race, and one race after that reaches the program. The thread's own lookup is exact |
| Only the latest lookup of the name | Another thread's revalidation can return the new directory between the call's lookup and its request, and the kernel still marks the old one |
| ESTALE for a removed directory too | Hosts that race to remove and recreate one directory would get ESTALE, although nothing was moved |
| An alias for the repetition's LOOKUP, which the kernel may mark without harm | It makes the kernel drop its entry for the name, which ends `getcwd` below it |

**Wrong guess: that a second race is rare.** The regression scripts and the usual histories passed. A history of only renames and removals of directories did not:
`recorder.py --faults pause,stutter --hosts 3 --think 0.006 --seconds 50 --groups mixed:0,mixed:1,dirs:0,swap:0 --weights names=50,nest=8`, on a machine with a load of about 80. Each run has 15,000 to 21,000 changes.

| Version | Renames that gave ESTALE in each run |
|---|---|
| 19255a7, which does not check the repetition | 0 |
| Every request is checked | 22, 32, 20, 28 |
| A rename across directories gets the alias of a moved directory in its first attempt | 8, 9 |
| Also, a target directory with entries gives ENOTEMPTY before ESTALE | 1, 3 |

The kernel refuses every move under the lock of a rename across directories, so such a call spent its repetition without any race, only to get the same alias. Recognizing it costs one more inspection, for a lookup that moves a directory.
And a rename that fails anyway marks nothing, so it needs no ESTALE. What remains needs two races. In the four recorded cases, the first was probably a move that the kernel refused beside another rename of the same host.
The history checker cannot tell those from [the kernel's own ESTALE](concurrent-directory-renames-give-estale.md). Of the 123 errors in the table, two had no concurrent move across directories, and would have failed it.

**Tests.** `mount/racing_removal_empties_moved_directory`, `mount/racing_rename_of_moved_source_empties_directory`, `load/other_pid_namespace_rename_empties_moved_directory`,
`KernelRaceTest.RemovalThatLoses*`, `RenameOfAMovedDirectoryKeepsItsRepetitionForALostRace`, `RenameOntoAnotherDirectoryWithEntriesNeedsNoRepetition` and `CallerStateTest.KeepsEachAnonymousDirectoryOfANameUntilItsParentIsLocked`.

**Cost.** A call that loses the race runs twice, and reads the directory's inode once more. A rename that replaces a directory also invalidates the guard of the target's name, as any rename with a condition does.

**The first fix's own bug.** Independent testing found that its ESTALE marked the thread as repeating a call for 2 s, in which every moved directory got an alias that hid the mounts below it. That now ends with the repeated call: `mount/racing_rename_hides_submount_of_moved_directory`.

**A related bug.** After an ESTALE of a call that the kernel does not repeat, such as `fstat`, the thread's next call still got such an alias, and `getcwd` kept the old path.
The ESTALE of a READ, a WRITE, or a GETATTR that follows no lookup of its node now marks no repetition. The thread's next lookups still hold their inodes open, which is harmless,
and which the second GETATTR of a `stat` with `--allow-other` needs. The tests are `mount/call_after_estale_hides_submount_of_moved_directory` and `KernelRaceTest.WorkingDirectoryFollowsARemoteMoveAfterAStaleDescriptor`.
By reading, an `fstat` that is the thread's first request after an `open` with `O_PATH` still counts as a `stat`, since the two send the same requests.
