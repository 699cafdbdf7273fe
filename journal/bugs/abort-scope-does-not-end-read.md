# An AbortScope did not end a read

**Who found it.** Independent testing of the core and the library.

**How it showed.** With a paused server, stopping the scope did not end `File::read()` of an immutable file.

**Cause.** The reader waited for a read-ahead thread, and watched only `Caller::stop_token`.

**Fix.** It waits on the scope's token too, and fails as any aborted call does.

**Test.** `tests/regressions/core/abort_scope_does_not_end_read.py`.
