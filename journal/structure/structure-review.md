# What a review of the structure changed, and what it left

A review of 19255a7 listed eight faults of the structure. The kinds of errors, the retry driver and the public API came first.
This entry covers the rest. Each change keeps the behaviour. [The regression harness](../testing/regression-harness.md) and [the terms](terms.md) have entries of their own.

## Changed

| Problem | Change |
|---|---|
| `syscall_inspection.cc`, the longest file with 565 lines, inspected both writes and paths | `write_inspection.cc` and `path_inspection.cc`. They share two templates, and only one caller needs both |
| `tree_walker.cc` promises to validate nothing, but contained the transactions that look up inodes | `inode_lookup.cc` |
| `is_remote()` selected tuning constants and protocols all over `fs/` | `BackendProfile` has nine named values. Three functions that only fetch hints test the backend themselves |
| `txn/connection/` defined `PoolContext`, which tools without transactions need | The layer `session/`. The move exposed a cycle: the connection called `recover_worker()`. The transaction now passes that call as the task that resolves its abandoned commit |

`src/fs/` still has 44 lines with `is_remote`, against 54 before. Most guard a fetch. `Transaction::prefetch()` on a mapped pool starts cache misses, so removing such a guard would add work there.
A flag of the profile for each would only rename the condition.

## Left

**One eviction engine.** The review proposed to make `prune` a client of the evictor. The two have different contracts, so users would see the change:

| | The evictor | `prune` |
|---|---|---|
| Order | The oldest of a random sample | Oldest first, from a complete scan. `--dry-run` lists that order |
| Completeness | May miss or repeat a file | Exit status 0 means that no expired or matching entry is left, also beside renames |
| Scope | One cache tree | Any directory, with several trees or a part of one |
| Permissions | Root's | Those of the user, through a mount |

An age filter on a sample cannot show that no old entry remains. So the evictor would need the scan, the verification of moved entries and the permission checks, which are most of `tools/prune/`.
Both already take the definition of an entry from `fs/cache_tree/cache_entries.h`.

**One `CallOptions` for cancellation and priority.** `AbortScope` is in the public API, so replacing it changes the programs that use the library.

**`tools/replicas/` in `server/`.** It formats new pools through `admin/`, which depends on `fs/`. `server/` depends only on `pool/` and `metrics/`, and the move would end that.

**A session type for each role of `HostSession`.** Control connections already go to `ControlSession`. The remaining branches are replication and durability, which combine:
a `BatchBackend` would need four variants or a decorator, in the code that decides when a reply may leave. The class has about 260 lines.

**Splitting `PoolHandler`, merging the two records of a broken connection, and declaring prefetches at the start of an operation.** These were not attempted.
They change lock scopes, the reconnection or the content of batches, so each needs the fault tests and a count of round trips of its own.

**Duplicates.** Of 59 pairs that share six lines or the shape of six lines, none in `src/` is identical. Five of the nine identical pairs in the tests were merged.
The other four are a few lines of set-up or checks in tests of different fixtures.
