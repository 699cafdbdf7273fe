# Review of the tests that changed when partitions became the default

A reader who wrote none of the changes compared `tests/`, `specs/` and `.ci/` at d8e12810 with c3a5f1db. A row says so if a test was run; the other verdicts come from reading.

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
