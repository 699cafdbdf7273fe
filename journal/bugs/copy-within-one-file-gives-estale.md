# `copy_file_range` within one file gave ESTALE

**Who found it.** `MountEquivalenceTest` in CI, before any release had the bug.

**How it showed.** A copy that extended its own source waited for 60 s, and failed with ESTALE.

**Cause.** Before the daemon lets the kernel splice, it refreshes the source. The kernel sets `FUSE_I_SIZE_UNSTABLE` on the target of an
extending copy until the reply, and drops its attributes meanwhile. The [verified refresh](../mount/cached-size.md#the-verified-refresh) therefore
repeated its lookup until the timeout. The unverified one had been dropped too, unnoticed.

**Fix.** The kernel has already limited the length to the cached size. So the copy refreshes the size only of another file than its
target, and only if that file ends inside the range. It still invalidates outdated pages. `sendfile` and `splice` send only READ and WRITE,
and the other requests with that flag, a truncation and FALLOCATE, run no refresh.

**Test.** `SystemCallTest.CopyWithinOneFileExtendsIt`.
