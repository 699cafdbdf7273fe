# `poolfs run` gave old programs the current `timer_create`

**Who found it.** A review of the preloaded library.

**How it showed.** A program that was linked with `timer_create@GLIBC_2.2.5` got 8 bytes stored into its `int`. The old `realpath` accepted a null buffer.

**Cause.** The library's symbols had no version, so they replaced every version of libc, and continued in the default one.

**Fix.** In glibc 2.36, four of the intercepted functions have a second implementation: those two, `lio_listio` and `lio_listio64`. The library defines each of their versions, and the oldest continues in libc's oldest.

**Test.** `regressions/connectors/run_replaces_old_symbol_versions`.

**Rejected.** Leaving the oldest versions to libc: they can start a thread, which the library must notice.
