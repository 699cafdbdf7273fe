# Review of the tests and promises that changed after version 1.3.0

A model that wrote none of the changes compared `tests/`, `specs/`, `bench/`, `.ci/` and the manual at f48d4732 with bacdb908. It also compared each script from independent testing with its original.
Every verdict is by reading. Nothing was built, and no test, Spin model or defect was run. A dry run showed that each defect patch applies.

## Weaker tests

| Change | Verdict | Reason | Smallest repair |
|---|---|---|---|
| The simulated host polls after each failure of its backup | Weaker | The product does so at most once a second, and then polls quickly for 100 ms. The simulator has neither rule, so it can meet its failover limit of 1 s with polls that no real host sends | The same two rules in `HostLocator` |
| `HttpTest` allows anonymous clients unless it polls the tokens | Weaker | The assertions are the same, but most HTTP tests now bypass `confirm_table_existence()`, which a default listener calls for a request without a token | Start the poller by default, and remove the override |
| `durability-record-is-not-flushed.patch` | Weaker | It removed the flush of every record. Now it only releases the held logs. No patch removes the flush that remains, in `become_sole()` | A second patch for that flush |
| `durability-reply-has-volatile-position.patch` names a unit test | Weaker | The unit test asserts the rule directly. But `DurableReplicasSurvivePowerLosses` no longer catches the defect, and the cause is unknown, so it may miss others too | Find the cause, and name the simulation again if the defect can still do harm |
| `eviction-sample-favors-small-directories.patch` is deleted | Weaker | `eviction-trusts-the-walk` covers the loss of new entries. The weights of the walk are still in the code, and `SampleDoesNotFavorSmallDirectories` passes without them | Bound that test's reads, and restore the patch |
| `servers/page_damaged_in_both_replicas_fails_export` takes up to eight slots | Weaker | The original was wrong if the intact file needed the damaged page. But the export's own message now decides on a repetition, so seven wrong omissions pass, also with `--control`, where none is right | No repetition with `--control`, and at most three slots otherwise |
| `mount/store_before_fence_overwrites_later_write` writes before the rejoin | Weaker | Its assertion is the same. The original order is in `store_before_fence_overwrites_write_after_rejoin`, which accepts any result of `msync`. So a store that is discarded there without an error passes | Store a second byte there, and require that it is saved if `msync` succeeds |
| `use/fresh_entries_are_evicted_before_old_ones` uses a mapped pool | Weaker | The script is new, but its workload changed after its set-up had timed out. The counts and the assertion are the same. It no longer runs on the replicated, partitioned pool that showed the bug. `LruEvictionTest` has partitions, but no real servers | Keep the ring as a variant, with two cores |

## Weaker promises

| Change | Verdict | Reason | Smallest repair |
|---|---|---|---|
| `partitions.md`: every promise holds "apart from" an older copy and the known issues | Weaker | The only exception was space. The loss after a restore is an open bug, with `disks/restored_partition_loses_last_changes`, and now reads as a limit of the design | Call both open bugs, as `guarantees.md` does |
| `eviction.md`: victims are from the oldest quarter, not the oldest sixth of a sample | Weaker for a uniform tree | It is stricter for any other, since it no longer depends on the directories | Record it as a cost in [the decision](../cache/eviction-cutoff.md) |
| `replication.md`: after an exit, the partner continues once a host has reached it, or after 2 s | Weaker | It was a few round trips without a condition. It is the [recorded cost](../servers/evidence-for-a-claim.md) of a fix | None |
| `maintenance.md`: a flipped bit in an extent node may cost the file | Weaker | The correction could give wrong bytes. [The cost is recorded](../bugs/repair-miscorrects-extent-node.md) | None |
| `access.md`: a request without a token waits for the token table's partition | Weaker availability | It is the cost of closing a listener at the first token | None |
| `export.md`: a path of about 1 MiB is omitted | Weaker on paper | `import` refused such a stream. The omission is named, with status 1 | List it in `limits.md` |
| `durability.md`: twice as many flushes with one current copy, and a longer start of a copied, grown replica. `replication.md`: a start waits for the comparison of both files | Slower | Costs of fixes for lost data | None |
| `README.md`: a failed host also blocks through its programs and mounts | Weaker on paper | The row of P3 in `guarantees.md` is unchanged. It has the mounts, but not the programs | Name the programs there |

One new promise says more than the code does. By `replication.md`, "the other files stay complete while they are compared" after a restart. That holds up to 256 MiB of differences, or 32 MiB beside a file that was sole.
The Spin model excludes that overflow after a paired record, and the random simulation omits its loss of a disk when the buffer is small. The manual has these sizes only under memory, and should name them beside the promise.

## As strict, or stricter

| Change | Verdict | Reason |
|---|---|---|
| `replication.pml` | Stricter | It asserts that both files stay current in a resumption. An unfinished move no longer excuses a member without a primary. The `verify` lines are the same |
| The random simulation | Stricter | It no longer promotes after two faults at the end of a move, loses a disk after a restart, and requires three more events. The seeds and their counts are the same, although each now has another schedule |
| The sweep | Stricter | It also kills all machines at each transition, has a restart without an arbiter, and requires recovery after a restart and a lost file, where safety sufficed. Durations and limits are the same |
| The sweep's set-up waits for the failover | As strict | Since claims are deferred, 20 ms no longer gave the old file of a sole primary, and the sweep missed a defect of rule 14. The wait restores that file, and is bounded by the failover limit |
| The sweep's `table_*` scenarios | Stricter | The product's decisions replace an oracle |
| `Cluster::is_growth_confirmed()` waits for a replica that hands over | As strict | It delays the workload's use of added registers. That replica can still win, and no reply has exposed the growth until it acknowledges or loses. The sweep still requires that use |
| The simulator's resets, size limits and flush times | Stricter | New faults. `kDrop` remains the default |
| `RollingUpgradeTest` | Stricter | It also expects the refusal for the arbiter, and keeps each assertion |
| `build-previous` builds version 1.3.0 | As strict | The promise is about the predecessor, and the file prescribes this change. No test runs a build of level 0 any more |
| `upgrade/rollback_of_killed_durable_server_loses_changes` expects the previous release's level | As strict in its assertions | It no longer shows its bug, which needs an unreleased build. `file_of_later_level_is_overwritten` is the test of the fix |
| The `upgrade` stage, `run-upgrade` and `recorder.py` | Stricter | A second history on disks, and a check of the storage |
| Three scripts are excluded from CTest | As strict | The `upgrade` stage runs two, and `run-conda` the third |
| `open_bugs.txt` | Stricter | Entries were removed, and each added one is for a new script |
| `two_cores.txt` | As strict | Only new scripts were added, and no timeout changed |
| `LruEvictionTest` is not repeated with executables | As strict | The test is new |
| The other changed defect patches | As strict | The same defect and test in moved code |
| `ChecksumTest`, `page_loader_test`, `ring_test` | As strict | An extracted function, a new parameter, a moved header |
| `volatile_disk.py` | As strict | It moved, and has XFS, further faults and 256 inodes instead of 64. No test exhausts those |
| New cases in existing test files, and the benchmark `deleting` | Stricter | Additions only |
| `mount/close_without_lock_discards_retained_stores` | Stricter | It also locks and unlocks with `fcntl` |
| `GoCacheTest.FailedTlsHandshakeIsAMissDespiteALocalCopy` | As strict | The test is new. Its server now answers, and it makes one lookup instead of two equal ones |
| `disks/files_of_stalled_disk_time_out_in_turn` counts another message | As strict | The script is new, and the message is the one of every replica that gives up |
| A copy of `lock_outlives_close_after_repair` is deleted | As strict | The identical script in `record/` stays |
| The other scripts and harness modules from independent testing | As strict | Imports, formatting, verdict texts and added functions. `single_server_serves_truncated_grown_member` counts the unreadable files after its verdict is settled |
| `guarantees.md` | Stricter | The known issues are open bugs, and no longer exceptions |
| `limits.md` | As strict | Unchanged |
| The rest of `docs/operations` | As strict, or stricter | Further faults are survived, or a refusal replaces a loss |

## Not covered

Eleven scripts from independent testing, and its driver of random procedures, were not in the tree under their own names at that commit. They were not compared.

## Defects that escaped their tests after the review

Later changes to the failover altered the simulator's traces. Neither change below has had a second reader.

| Defect | Escaped | Now caught by |
|---|---|---|
| `durability-welcome-is-not-held` | The 300 durable seeds. It shows in 16 of the next 1,500 | 600 seeds, of which 4 show it |
| `replication27-resumption-does-not-await-copy` | All 26,730 cases of the restart sweeps with six seeds. The cause is unknown | The 700 random seeds, of which 3 show it |

Both depend on rare seeds, so each needs a directed test.
