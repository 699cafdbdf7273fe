# A deep publication into a fragmented pool gave EIO

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** `publish_entry()` of 2 MiB at depth 250 failed with "cannot commit a transaction of 779 words".

**Cause.** 512 scattered blocks and one path guard for each directory exceed the 768 words of a transaction.

**Fix.** That gives ENOSPC, so the usual search for space runs, and the caller can tell it from damage.

**Test.** `tests/regressions/core/put_at_deep_path_into_fragmented_pool_gives_eio.py`.
