# A pipe of the loopback client crashed ThreadSanitizer

**Who found it.** A run of `DaemonWaitTest` against the instrumented daemon, on a loaded machine.

**How it showed.** A SEGV in the sanitizer's `ThreadClock::release`, below the `writev` of a reply. Other builds are not affected.

**Cause.** By reading: the sanitizer keeps one table of descriptors. A pipe of a thread with its own table can get the number of `/dev/fuse`, and closing it frees the object that a concurrent `writev` uses.

**Fix.** That pipe is created with `syscall`, which the sanitizer does not intercept.

**Test.** The `DaemonWaitTest` cases that send signals, which showed it intermittently.
