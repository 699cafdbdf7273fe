# An unrelated unmount made `--allow-idmap` fail

**Who found it.** Running the mount tests under ThreadSanitizer beside other tests.

**How it showed.** One daemon of `IdMappedMountTest` exited with "needs the statmount system call of Linux 6.15", on a later kernel.

**Cause.** The check listed the mounts, and then queried the newest one, which is the likeliest to be unmounted meanwhile.

**Fix.** It queries each mount until one answers.

**Test.** `tests/regressions/mount/unrelated_unmount_fails_allow_idmap.py`.

**Cost.** None.
