# Old terms and paths

Up to 886763a, the code had a private vocabulary, and `src/fs/` and `src/fuse/` had six jobs each. The next two commits moved the
files and replaced the terms, with no change of behaviour. Earlier journal entries keep their wording, and their patches apply
to the commits that they name. `git log --follow` finds a moved file.

| Old | Present |
|---|---|
| to list a word | to add it to the write set |
| stamp, restamp | transaction ID, invalidate |
| mark | write intent |
| settle | recover a worker, resolve a transaction |
| announcement | priority request |
| hint, `HintCache`, `HintLog` | cached word, `MetadataCache`, `CircularCache` |
| lookahead | dependent read |
| home guard | bucket version |
| lane | directory shard |
| cut, birth, death | snapshot version, insert version, remove version |
| retire ring, retention tree | removal log, its overflow tree |
| `Attachment`, `Preparation`, `Channel` | `PoolContext`, `RetryAction`, `ReconnectingConnection` |
| `InodeFacts`, `UnitLedger` | `InodeSummary`, `OwnerCounts` |
| revive a host | renew its lease |
| use mark, holder slot, witness | dirty flag, process slot, high-water mark |
| hello, welcome | `ClientHello`, `ServerHello` |
| claim of a mapping, saving stores | mapping lock, flushing dirty pages |
| barrier, turn timeout | proxy lock, handoff timeout |
| `DirectoryTree`, `PathRepair` | `DentryMirror`, `DentryRevalidator` |
| `MountClient`, `IsolatedThread` | `LoopbackClient`, `UnsharedFilesThread` |
| `PositionGuard`, `RetryGuard` | `FilePositionCheck`, `RetryInodeReferences` |
| direct descriptor, materialize | emulated descriptor, reopen through the mount |
| serve, decline, guard (a libc call) | emulate, fall back, pass through |
| loan of blocks, loan of workers | block transfer, worker transfer |
| claim, in the evictor | eviction reservation |
| `Snapshot` in `txn/`, `Side` of a rename | `ValidatedReadBatch`, `RenameOperand` |
| `CacheTree` in `tools/prune/` | `ScannedTree` |
| `src/txn/connection/` | `src/session/` |
| `src/fuse/`, `src/http/` | `src/frontend/fuse/`, `src/frontend/http/` |
| `src/direct/`, `src/preload/` | `src/frontend/run/` |
| `src/{prune,bench,cluster,fabric,go_cache}/` | `src/tools/` |
| mkfs, fsck, status and upgrade in `src/fs/` | `src/admin/` |

Some old words stay because programs use them: `serial_number` (also POSIX's term), `claim_mapping` and `save_mapped_stores` in
the library, `retired` in the output of `fsck`, and the metrics `announcements_total` and `ring_wraps_total`.
