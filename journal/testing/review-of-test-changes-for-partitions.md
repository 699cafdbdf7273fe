# Review of the tests that changed when partitions became the default

A reader who wrote none of the changes compared `tests/`, `specs/` and `.ci/` at d8e12810 with c3a5f1db. A row says so if a test was run; the other verdicts come from reading.
A [second review](#second-review) covers the later changes.

## Weaker, and repaired

| Test | Weakening | Repair |
|---|---|---|
| 14 scripts of `regressions/servers`, and the three that use `replace_machines_during_pause` | No line of most had changed. Each fails one member, and uses files of 1 or 2 MiB. A striped file had blocks on every member, but a partitioned one is on the failed member only by chance, typically in one run of three | One file in each partition. All give their expected verdict |
| Among those, `data_member_outage_expires_host` | It needs the data on the stopped member, and the lock and both heartbeats on the other. That was left to chance: one run in 16 | It selects the names and the host indices |
| `TimedOutCommitTest.BytesArriveAfterALaterCall/Member1` | It no longer required that the delayed batch changes no byte, and that a replay is refused | Both are back. The batch may still be delivered. Passed 40 of 40 |
| `RingTest.FirstAndLastMachineFindAnArbiter...` | It had checked both machines' log messages. It then checked only that the last machine finds an arbiter | `RingArbiterTest` fails each of the two. Passed 3 of 3 |
| The two defect patches of the high-water marks | Deleted with the stripes, although partitions have marks too | `partition-write-raises-no-mark`. Both cases of `PartitionRollbackTest` fail with it |

The restored comparison of bytes at first failed in 58 of 75 runs, always at the first cut. So the delayed batch did not have "only reads", as the test's comment said.
Apart from the batch counters, one word changed, from 0 to 16: the host's count of hazard slots in that partition. Its late CAS only raises an upper bound. The test now opens the file once before the sweep.

## Weaker, and not repaired

The second review has [repaired or decided](#the-five-weakenings-that-were-left) each of these.

| Test | Weakening | Possible repair |
|---|---|---|
| `PartitionRollbackTest` (d4ec6a0e) | Its workload was changed after it failed. I ran the old test: both names of the first rename hash to partition 0, member 0 is rolled back, and a new host lists the state before that confirmed rename. That is the documented window of the marks, which the old test had avoided by chance. For commits across partitions the test is as strict. But stripes noticed the loss of every write of file data at once, and no test shows that the pool is consistent after such an unnoticed loss | Roll back a change of one partition, and require a consistent pool and a refusal by the resumed host. Closing the window would put a second server into every write |
| `MetadataCallsContinueAfterAnAbandonedWrite`, `timed_out_data_write_blocks_metadata_calls` | Deleted. They tested a behaviour, and not only a mechanism: one timed-out write now stops all calls of its host until that member is back | Resolve abandoned writes for each partition |
| `PublishBesideEvictionsTakesAtMostTwoBatches`, `RemovedEntriesShareTheirReclamation` | With hashed names, they exceeded their limits in 3 and 4 of 25 runs (3 batches for 2, and 44 for 41). All their entries were then put into one partition, which is not how a cache tree places them. `<= 2` for `== 2` is harmless | Rotate the names over the partitions, and remove the extra batches or derive the limit for that placement |
| `replica_files_of_version_1_1_open_whole` | Deleted with its striped fixture. `RecordOfVersion11IsValid` and `FileOfVersion11GetsTheFeatureBitWithItsFirstRole` remain, but no test serves files that a `--peer` pair of 1.1 wrote | Freeze such a pair |
| `mount_after_crash_fails_during_failover`, and other scripts with a small file | Their triggers were timed on stripes. They pass, but none was shown to detect its bug on partitions | Revert each fix, and run its script |

## The required count of `exhaust-records`

5bfe501a changed neither the checker nor a scenario, and added three partitioned scenarios. It did lower the count that `exhaust-records` requires on three partitions, from 2,562 files to 2,352.
The checker takes 7/8 of the reported capacity, which includes the workers' emergency reserves, and `mkfs` now gives this pool fewer workers. The 5,200 usable records hold 2,600 files, so the requirement fell from 98.5% to 90.5% of them.

That is a change of the product, and the result is still above 7/8 of what is usable, so I accept it. But the allocator alone did not make the test pass.
`mkfs` keeps at least two workers for each host, so with a high `--max-hosts` the reserves can exceed 1/32. No scenario covers that, or a pool with the earlier worker count.

## As strict as before

| Test | Change |
|---|---|
| `FullPartitionTest` | Long names fill the partition, since blocks now leave it. Same limits. Run |
| `DistributedRemovalRaceTest` | `fallocate` starts the eviction. An undisturbed run must still evict the entry. Run |
| `MemberRaceTest`, `MemberFaultTest`, `ReplacedMemberTest`, `BrokenDependentReadTest`, `MemberOutageTest` | Moved to partitions, with the file on the member under test or with random placement |
| `CacheTreeMemberFaultTest.RolledBack` | May read the new version, which is wholly on an intact member. A name on the older member must give EIO |
| `BrokenCommitTest/Partitioned`, `OutagePointTest`, `revocation_fails_without_free_host_record`, the check for warnings in `PartitionedClusterTest` | Stricter |
| `MemberFaultTest.RolledBack` (a72c029f) | Its publication now writes the restored member. What had failed was the check that both outcomes occur, not a check of safety |
| `LargestRootsAreReclaimedOnAFullPool` | For a while it filled three times, which hid an early ENOSPC. e26f3a2d fixed the allocator and restored the test |
| `PipelinedUploadCrashPointTest`, `PruneTest`, `UpgradeCommandTest`, `StripedConversionTest`, `link_into_root_*` | They follow a changed message, procedure or trigger, with the same checks |
| `VisibilityModel` | Extends dirty pages too. Only the saving of those may give EIO |
| Random simulation | The same random draws. The striped seeds have partitions |
| `FindMissingBlobsUsesManyBlobsInFewRoundTrips` | Its set-up waits longer. Same assertions |
| `tests/fault`, `tests/history`, `.ci` | No limit, duration or seed changed. The new `history/machines` leaves out `server_overlap` |
| The other defect patches | The same defects. All apply; not run |
| Spin models | Unchanged |
| The shared harness | Sampled, and searched for changed numbers. It agrees with [its entry](regression-harness.md) |
| `StripedBatchTest`, the striped placement, `mkfs --member`, the three patches of stripe versions and of the order of stripes | They tested only a deleted mechanism |

## Promises

The only change of a promise in `docs/guarantees.md` relaxes a limit of P5. But users of a striped pool must now convert, and lose three things that the changelog did not name:
P5's limit on one file's reserved blocks, the calls after a timed-out write, and the immediate detection of lost file data. The changelog names them now.

## Second review

A second independent review compared `tests/`, `specs/`, `.ci/` and the sanitizer options from d8e12810 to 6d072f1f, and the first review's repairs.
Each repaired test passed at least 30 times in a row on a loaded machine, in the release build. These repairs have had no independent check.

### Weaker, and repaired

| Test | Weakening | Repair | Seeded defect that fails it |
|---|---|---|---|
| `access/truncate_of_untraceable_process_checks_stale_size` (fbb427ab) | It got the mark `race`, without a stated reason. It had no race: it missed its bug in 12 of 12 runs, since the daemon now looks up its hidden directory at its start | It drops that entry and waits for the FORGET. The mark is gone | The open bug, in 30 of 30 runs |
| `MemberFaultTest.RolledBack` (fbb427ab) | The victim itself published the name in the new set-up, so its read was no longer that of an unknown name | The survivor publishes it. The rest of the change is as strict: it makes the commit write two members | `partition-write-raises-no-mark`, for all three members |

### The five weakenings that were left

| Test | Result | Seeded defect that fails it |
|---|---|---|
| `PartitionRollbackTest` | `UnnoticedRollbackTest` loses a confirmed rename or write of one partition. A new host must find the earlier state, `fsck` no error, and the first host EIO. The window itself remains | `accept_run()` accepts a shorter history: 6 of 6 cases |
| `PublishBesideEvictionsTakesAtMostTwoBatches` | A second case rotates the names over three partitions, with the same limit. In 300 runs, 36 or 37 of 41 samples met it, and 33 must | No background refill. The case with one partition **passes** with that defect |
| `RemovedEntriesShareTheirReclamation` | Likewise. 40 batches in each of 300 runs, and 41 are allowed | One inode for each transaction: 94 batches |
| `replica_files_of_version_1_1_open_whole` | Restored, with a `--peer` pair that release 1.1.0 wrote | A replica record without a check code counts as damaged |
| `mount_after_crash_fails_during_failover` | Unchanged, and it still has its trigger. The fixes of the other scripts were not reverted | The revocation is tried once: 5 of 5 runs |
| `MetadataCallsContinueAfterAnAbandonedWrite` | **Not repaired:** the product lacks the behaviour, as the manual says. A write's commit can now be on the unreachable member, and P2 forbids that it takes effect after a later call | |

Rotation is still more regular than a hash, with which the two counts vary beyond their limits.

### The harness's waits

Neither hides a bug. The six scripts that wait 20 s for a mount test imports, replacements and a closed standard stream, and none of their bugs is a slow mount.
An expired wait was a set-up error before too. A poll of 20 ms acts sooner after its condition than one of 50 ms, which was just as free to act at once, and the deadlines are by the clock.

### As strict as before

| Change | Verdict |
|---|---|
| `FullPartitionTest` (fbb427ab) | The old workload no longer fills a partition, since its directory overflows: run, it evicts nothing. Same limits. It fails if eviction ignores which partition lacks space: 0 of the old files remain, and 70% must |
| `HostRecordTest.StatusWordWithALowerSequenceIsSkipped` | Stricter: it now requires a sequence that can be lowered |
| `WriteBurstTest`, and the simulator's overlapping delays | An upload replaces a publication, with the same limit of 50 and less room: 39 and 33 batches for 35 and 30. Without the handling of bursts, 231 and 95. No fault test sets a delay, so their random draws are the same |
| `link_into_root_waits_for_refresh` | Waits for its precondition. It fails without the fix. The wait is now in the harness |
| `ring_test.cc`, `run-readme-examples`, `machine_test.cc`, `volatile_disk.py`, `FaultProxy` | Only further assertions, tests or faults |
| `wait_for_open_file_count` in three mount tests, `KernelRaceTest`, `OutageEndTest` | They wait for a precondition, or for the other host after the call under test. Same assertions |
| `intercept_tls_get_addr=0` | The leak check no longer scans dynamic TLS blocks for pointers, which can add a report but hides no leak |
| `tests/history/recorder.py` and `checker.py`, the Spin models, the scripts that name a page | Comments and paths |
| Two refreshed defect patches | The same defects |
| The first review's repairs (21f4a80a, b87d2345) | Stricter than what they replaced |
| Shorter removal logs (b8a188b9) | The required count of `exhaust-records` follows from the heaps' capacities, and the logs' length is no input of it. The earlier fall to 2,352 files stands |
| Fewer default entries on a disk (d5ccf51a) | Only above 4 GiB. The fault tests' pool has 1 GiB |
| A headroom of records (8eac23ce) | It changes no reported capacity, and so no required count |
| `unmount_leaves_size_of_linked_file_outdated` (b53fb4cb) | Stricter. An outdated size is still its expected failure, and one without a mark now fails it |
| `unmount_after_*_gives_ebusy`, `damaged_slot_of_primary_hides_file` | Their steps moved into shared files |
| `PruneUseTest.ReadAndExecutionUpdateAccessTimeUnlessNoAtime` (93709ad4) | Waits for the RELEASE before another host reads the time. The same files must be listed. The manual's "once the file is closed" thus means the RELEASE, which follows the return of `close` |
| The docstrings of 198 scripts (61e447c1) | Without docstrings, their syntax trees are unchanged |
| The replication simulator and `MachineTest` (6d072f1f) | Without added registers, the sizes, random draws and checks are the same. The fixture has only moved. The four new scenarios of growth have no early variant |

### Relaxed, and accepted

| Change | Verdict |
|---|---|
| The history checker excuses EFAULT for a load with `--fill` (3ff56a7a) | The checker was wrong: the manual of 1.2.0 already gives SIGBUS for any fault on a file that is open with `O_RDWR` on a full pool. Like the excuse for stores, it does not check that the pool was full then. A wrong value, and an error of the same workload's `pread`, are still reported |
| Two `HttpTest` downloads write to the last bytes, not the first (4f2f205e) | They now cover the case that gave wrong bytes. A write to bytes that were sent no longer ends the download, whose body is still that of its tag. These two no longer cover that case |

The second review's own repairs (478c18cf, 8d6bff66, 9836b44f, ecf8b28b, 8162cdb2) were read by someone who had not written them. They add cases or restore a trigger, and raise no limit.
