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

## Glossary

The manual had these details at 3dff1cef, and now has a summary.

| term | meaning |
|---|---|
| abandoned write | A batch whose caller has stopped waiting, and which may still run. The host resolves it before its next call (R11) |
| area | The descriptor, reservation and removal log of one worker in one partition |
| attempt | One execution of an operation's function, which ends in a commit, a validation or a conflict |
| barrier | The [steps](../../docs/internals/design.md#distributed-directories) that fail the operations in flight in all copies of a directory, before anybody uses its new attributes |
| batch | An ordered sequence of pool operations. For a remote host, one round trip |
| bucket version | The first word of a table bucket. Every insertion of a key with that home changes it (R5) |
| clean | The state of a word that no transaction is changing |
| copy-up | Giving an inode of the base image a record in the overlay, at its first change |
| distributed, local | A [directory](../../docs/internals/design.md#distributed-directories) with a *copy* of its inode in every partition, and one in a single partition |
| expired, fenced, dead | The [states of a failed host](../../docs/internals/design.md#host-failure) |
| guard | The word through which bytes were reached. If it is unchanged after a copy, the copy is valid (R3) |
| hazard slot | Eight bytes in which a host publishes the number of an inode that it has open (R9) |
| helping | Completing or rolling back another worker's transaction, from its descriptor |
| host | A process that has joined the pool, such as a mount. A *mapped* one accesses the pool's memory, and a *remote* one a memory server |
| incarnation | One membership of a host, from a join until it leaves or is fenced. It has a random ID |
| invalidate | To write a word without changing its value, so that every transaction that has read it conflicts |
| lease | The time without a heartbeat after which a host is expired |
| line | Four words in one cache line: an inode's times, or a shard |
| mapping lock | The file lock that lets one host at a time [map a file for writing](../../docs/guide/mount.md#mappings) |
| member | One server's part of a pool: one partition |
| orphan | An inode without a name. Its bit in the *reclaim bitmap* is set until it is freed |
| P1 to P6 | The [promises](../../docs/guarantees.md#the-promises) |
| partition | The part of a partitioned pool that one member holds: a range of every region |
| pinned, sealed | A directory whose name, mode and owner are fixed, and an immutable subtree of the base image (R12) |
| prefetch, refresh | To add the load of a word to a remote host's next batch: only if it is not cached, or in any case |
| primary | In a transaction, the last word of the write set, whose CAS commits. In replication, the replica that executes batches |
| record | An immutable inode, name, extent node, shard table, cache tree, or set of locks or extended attributes. A change writes a new one |
| removal log | A worker's fixed-size log of the name records that it has removed, which [listings](../../docs/internals/design.md#listings) read |
| reservation | The units that a worker has taken from the bitmaps, or has freed, and can allocate without a conflict (R7) |
| retry action | What `Volume::run()` must do before an operation can be repeated |
| segment | The entries of a write set that are in one partition |
| shard | The part of a directory's version, time, counts and listing pages that one change writes (R6) |
| slot | A word that refers to a record, in a table bucket or a listing page |
| snapshot | A directory's entries at one instant |
| snapshot version | The versions of all shards of a directory at one instant, which define a [listing](../../docs/internals/design.md#listings) |
| spare blocks | Blocks that a file holds so that writes into its reserved blocks succeed on a full pool |
| state file | A local file that a host locks while it runs. Unlocked, it is the *liveness evidence* that the process is gone |
| touch | Setting a file's times to now, as cache tools do at each hit |
| transaction ID | The worker and sequence number in a word, which name the transaction that changed it last (R1) |
| unit | One allocation of a heap: a record, a data block, a line or a listing page |
| whiteout | An overlay record that hides a name or an inode of the base image |
| word | 16 bytes that change only by CAS: a value, a transaction ID and a state |
| worker | What runs one transaction at a time. A *writer* owns a descriptor, a reservation and a removal log in the pool, and a *reader* nothing |
| write intent | The `PENDING` state of a word: the old value, and the ID of the transaction that is changing it |
