# A call at the end of an outage changed a directory that had been moved away

**Who found it.** Independent testing with recorded histories. Version 1.1 had it too.

**How it showed.** Another host had renamed `output` to `archive`, and created a new `output`. A `rename("staging/result", "output/result")` that was running when an outage ended replaced `archive/result`.

**Cause.** In an outage, a lookup [confirms a known directory](outage-answers-for-removed-directory.md), and the thread's next request fails if it is on that directory. A rename has two paths, so its next request is on another one.
`unlink` had a twin on Linux 6.12, which repeats a failed revalidation as a lookup: the first request used up the error.

**Fix.** The thread's record keeps every confirmed name until a request ends the path resolution. Any request of the same call in such a directory first repeats those lookups in the pool.
If one has another result, the call ends with ENOMEM, which is an error of outages that the kernel never takes for a removal.

**First version.** Independent testing found three faults in it. It checked only LOOKUP and RENAME, so `rmdir` removed another directory. It dropped a name when the second path found the directory under its new one.
And it applied the names of a failed call to later ones, which gave ENOMEM long after the outage. The call's number, arguments and paths now tell the calls apart.

**Rejected.** Failing every later request of the thread: the daemon does not see the end of a call, so the first call after the outage would have failed. ESTALE: after a revalidation, the kernel goes on in the same directory.

**Still open.** A repeated rename from a directory's old path into its new one gives ENOMEM once after the outage, since the daemon cannot tell it from the call that outlasts the outage.
That is a regression of the fix, and `operations/repeated_call_after_outage_gives_enomem` is its expected failure.

**Cost.** One more inspection of the caller for each confirmed directory, and one lookup if the call goes on. None without an outage.

**Test.** `OutageEndTest`, of which the three renames across a replaced directory failed without the fix, and the `unlink` only on Linux 6.12. `operations/rename_at_end_of_outage_uses_moved_directory` is the original script.
That test first replaced the directory just before the outage, and failed once in CI, probably because the daemon's background repair had followed the rename by then. It now does so in the outage, through the pool's file.
The three faults have `rmdir_at_end_of_outage_uses_moved_directory`, `rename_at_end_of_outage_finds_directory_under_both_names` and `call_after_outage_in_moved_directory_gives_enomem` there.
