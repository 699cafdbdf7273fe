# `prune` removed entries just after their hit

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** `--max-age 5s` removed 200 of 200 entries that had just been fetched.

**Cause.** `read_file()` left the use pending for 0.5 s, with no hazard slot. So did `read_symlink()`.

**Fix.** Both store the use before they return, as a close does.

**Test.** `regressions/cache/prune_removes_entry_after_hit`.

**Cost.** A `GET` of an entry that was last used over a second ago waits for one commit, which was in the background and shared by 64 entries.

**What did not work.** A wait in `prune` would be free for readers, but right only while no host is paused.
The first fix also committed a pending access time, which gave every first read a second round trip. `RoundTripTest.WholePaths` showed that.
