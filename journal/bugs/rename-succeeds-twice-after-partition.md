# Two hosts both rename one source after a partition

**Who found it.** Independent testing with recorded histories.

**How it showed.** A host's traffic stalled for 12 s during `rename("job", "job.claimed")`, and another host made the same rename. Both succeeded.

**Cause.** A `ThreadRecord` expired after 10 s, although the thread's second LOOKUP still waited for the server. Without the source's name, the target
got no alias, so the kernel saw one inode twice and sent no RENAME. A presumed rename, a refused move and `RetryInodeReferences` expired likewise.

**Fix.** None of them expires while a request of the thread runs. That alone would miss a request that is queued in the kernel, so the names and the
presumed rename stay until the thread has exited. A refused move and a retry can still expire before a queued request, which can give ESTALE.

**Test.** `tests/regressions/load/rename_succeeds_twice_after_partition.py`, and `CallerStateTest`.

**Cost.** One more shard lock for each request that does not use an open file, and one record for each live thread that has used the mount.
