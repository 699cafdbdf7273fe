# A rename onto a moved directory gave ESTALE

**Who found it.** The recorded histories, in 1 of about 30 runs.

**How it showed.** Publishing a file under the name of a directory that another host had just moved gave ESTALE instead of EISDIR.

**Cause.** The wrong presumption of an absent target used up the call's one repetition. In that, `__d_unalias` refused to move the directory, since another rename held the mutex.

**Fix.** After an ESTALE from the daemon, a move under the locks of that thread's rename gets an alias.

**Test.** `tests/regressions/mount/rename_onto_moved_directory_gives_estale.py`.
