# A detached thread could read a destroyed string at the daemon's exit

**Who found it.** ThreadSanitizer, once it no longer suppressed every race in `loopback_client.cc`.

**How it showed.** One report in about 600 mount tests.

**Cause.** `exit` destroyed the global `kNodeNamePrefix`, which the tasks of threads that nobody joins read.

**Fix.** The string is never destroyed.

**Test.** Only the mount tests under ThreadSanitizer, which show the race rarely.

**Cost.** None.
