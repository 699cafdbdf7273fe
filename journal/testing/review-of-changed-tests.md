# Review of the changed tests

A reader who wrote none of the changes compared them, as of ae508c4, with version 1.1.0 by reading.

| Test | Change | Verdict |
|---|---|---|
| `TruncationTest` | One simulated seed replaces a new schedule in each run. The limit stays 160 round trips | **Weaker.** [A simulated run took 211](intermittent-tests.md), which the test can no longer show. Run a range of seeds with that case, as an expected failure until it is fixed |
| Defect patch `r02-directory-move-is-only-compared` | Also removes the path guards, which two directories share by chance in a small table | **Weaker.** `DirectoriesMoveIntoEachOther` need no longer detect the missing write of `directory_move` alone, which allows a directory cycle. Restore the patch, and give the test directories with disjoint guards |
| The simulator's model: `cache_tree` | Follows the new counting of hard links, and allows for a recount | **Weaker.** A removed file that was never in a tree may report one, and a file that keeps one of two names in a tree may report none. Record whether the last name was in a tree, and count the names in it |
| `StoreThatUndoesATimedOutWriteBackIsSaved` | Stores during the outage instead of after it, and consumes the kernel's write-back error before `msync` | **Weaker.** The loss of a store after the outage passes. Add the earlier sequence as a third case |
| `ChannelFailureTest`: `run_cache_load` | Each process has its own name instead of three shared ones | **Weaker.** No lookup races with a replacement, so a wrong status in that race passes. Also look up shared names whose sizes identify them |
| `Experiment::wait_for_clients` | The 30 s count requested sleeps, not elapsed time | **Weaker.** Under load, a call that is blocked for over 30 s passes P3. Restore the deadline |
| Channel fuzzer | Checks `stat` instead of `open` of a secret file, and no longer rejects EIO | **Weaker**, slightly. `encode_result` returns no EIO now, but a change of that passes. Restore the assertion |
| Other tests in `direct` and `preload`, `check-functions` | Handles, served reads and their quotas are gone. `stat` of an open file and links that lead upwards fall back. `select` and `poll` are not intercepted | Follows a deleted mechanism. `call_test.cc` still requires a served ENOENT |
| `RunTest`, `PreloadedEquivalenceTest` | More rounds and sequences. The new call timeout is set to an hour | As strict: 1.1.0 had no timeout, and 1,000 served calls are still required |
| `LiveFsckTest` | A smaller pool, and no wait for status 3 | As strict: `DisturbedCheckTest` and `fsck_exits_with_3_beside_writer.py` force a write in each pass |
| `TransferTest`: `describe_tree` | Moved to a header. Compares `publish_directory` with the parent, as the product does | As strict |
| `LocalStoreTest` | Real digests. Hard links count once | As strict |
| `RoundTripsOfPublishAndFetch` | The median of exactly 101 undisturbed calls, with the same limits | As strict |
| `ProtectionTest` | Restores the sysctls, and runs alone | As strict |
| Both linearizability searches | Omit bytes that no read returns; distinguish a timed-out write from its retry | As strict |
| The other 11 defect patches | Updated to the source, with the same defects and tests | As strict |
| `KernelCacheTest` for a sealed subtree | Expects one FLUSH | Corrected behaviour: `close` releases a `flock` on a sealed file |
| `EveryCloseOfTheWriterReportsLostStoresUntilFsyncHas` | Releases a lock in the outage | Corrected behaviour: the stores are otherwise retained |
| `GoCacheTest`, `CacheTreeTest` | A removed object is a miss. A file stays in a tree while it has a name there | Corrected behaviour |
| `ConditionalUnlinkSparesATouchedFile` | Identifies the file by its inode, and rejects `st_ino` | Corrected behaviour |
| `ObsoleteStateTest`, `FormatVersion2Test` | The new feature bit, with one more case each | Corrected behaviour |
| Fault checker | Accepts ESTALE, EIO and ENOSPC in fewer cases | Stricter |
| The simulator's model: link count and cached reads | A later link count needs the removal of that file. Only a remote host may read a freed file | Stricter, but still accepts [an open bug](../bugs/touch-returns-later-link-count.md) |
| `RandomSimulationTest` | Inline seeds and coverage also under AddressSanitizer | Stricter |
| `BatchCoalescerTest` | A manual clock, and the exact content of each request | Stricter |
| `RingTest`, `CallerInspectionTest` | Fewer waits for announcements; minimum numbers of rounds | Stricter |
| `tests/regressions`, compared with b421915 | More cases, protocol version 4, and non-UTF-8 mount tables. A refusal to mount no longer passes. No existing script became an expected failure | As strict or stricter |
| All other changed tests and fixtures, `run-conda`, `replication.pml` | Only added cases, assertions and faults | Stricter |

## What was done about the seven weaker tests

| Test | Now |
|---|---|
| `TruncationTest` | Runs 32 seeds for each of three extent sizes. Of 300 runs with 100 seeds, one exceeded 160 round trips: seed 29 with extents of 64 KiB took 211. That [bug is open](../leads/leads.md), and the test allows 211 for that case alone |
| `r02-directory-move-is-only-compared` | Removes only the write of `directory_move`. The test has 1,024 buckets, chooses directories with disjoint path guards, and fails with the patch, mapped and remote. Under AddressSanitizer it pauses at every seventh access. A larger table alone did not work: the home buckets were only 50 apart in 4,096 |
| The model's `cache_tree` | Counts a file's names in its tree, and records whether its last name was in one. A file may still report no tree after it lost a name in a *second* tree, or if its names are older than the tree |
| `StoreThatUndoesATimedOutWriteBackIsSaved` | The earlier sequence is `StoreThatUndoesATimedOutWriteBackAfterTheOutageIsSaved` |
| `run_cache_load` | All processes also replace and look up three shared names. A served lookup must succeed, with a size that identifies the name |
| `Experiment::wait_for_clients` | The deadline is 30 s of elapsed time again |
| Channel fuzzer | Rejects EIO again |

## Later commits

These verdicts come from reading the diffs only.

| Commit | Verdict |
|---|---|
| 555afa4 | As strict. The checksums cover more, and the defect patch has only a new context |
| bdb9d4f | As strict. Two scripts share their setup with new ones, and only new scripts are expected failures |
| 7c53b9c | Changes no existing test |
| aa3cbb3, the history's checker | **Two exemptions are wider than their reasons**. A mapped call could stall during any fault, and a truncated export passed without a fault. Both were narrowed afterwards, without a second review: to a store that waits at most a lease, and to an overlapping fault of a server. Further exemptions followed, also unreviewed: three open bugs by name, and an expired host's unnamed file and `close` |

## The second review

Another reader, who wrote none of them, checked the changes up to 0e80aec. The repairs are that reader's.

| Test | Verdict |
|---|---|
| The seven restorations (69d4b8e) | Each does what the table above says. `TruncationTest` still allows one seed 211 round trips, and does not notice a fix |
| Other commits after aa3cbb3 | Only new tests and formatting, except as follows |
| `RecordCorrectsOneFlippedBitAndDetectsTwo` (1ffa829) | Corrected behaviour: the old result lost the only current copy. It tried 128 pairs of bits, and now tries all 8,128. The name holds only for its record, since the code is a hash: in a model of 1,000 records, 477 of 8,128,000 pairs were one bit from another valid record |
| `refusal_without_token_ends_mount` | As strict: only the mock's protocol version differs from the original. With version 3 it shows the bug in 1.1.0. The mock now waits for the first connection before its 2 s begin |
| The recorder's export (75052ec) | **Weaker.** During a server's fault, a truncated export could exit with 0. That is a violation again |
| The `race` marks | Each script can miss by its schedule. In 10 runs, seven showed their bug each time, `reservation_is_lost_with_killed_writer` 3 times, and `unreserved_overwrites_consume_reservation` 7 times. That one now keeps the pool full and splits more extents, and showed it in 30 of 30 runs. It keeps the mark, since nothing proves that it must |

### Exemptions of the history's checker

| Exemption | Verdict |
|---|---|
| Three open bugs by name | Each went with its fix. That of ESTALE is back, for [the case that remains](../bugs/concurrent-directory-renames-give-estale.md) |
| A stall behind a mapping lock | Documented, but any overlap with a fault sufficed. It now needs 0.5 s. It does not check that the faulty host had that file |
| EIO after an expiry (084ae93 added `close`) | **Wider** than a broken lock. A `close` now needs a locked or `O_RDWR` descriptor, and a `GET` or `stat` of a private file is not excused |
| EEXIST, EISDIR and ENOTDIR of a rename | **Wider** than two separate lookups. EEXIST now needs `RENAME_NOREPLACE`, and the others need names that can have either type |
| Any definite error among nested directories | **Wider.** Now only ENOENT, EINVAL and ENOTEMPTY, which an outdated path gives |
| EAGAIN of a lock | **Wider.** A blocking lock of a register may no longer give it. Range locks do not record whether they block |
| A `GET` that ends early | **Wider.** It now needs an overlapping change of the file |
| ESTALE after an expiry | **Still wider** than P4: it does not check that the file was removed. The fault test does |
| A truncated export during a server's fault | **Still wider** on a replicated pool, where no call may fail. None occurred in 10 histories |
| EIO after faults that sum to 60% of `--reconnect-timeout` | **Still wider.** It allows for the time to reconnect, which the record lacks |
| A kill, a fence, a `PUT` or unnamed file of an expired host, a full pool | Documented. Two of the four kinds of `PUT` were missing, which failed 1 of 35 histories, and were added |

### Tests that nobody had seen fail

With its fix removed, each of these fails: `ChecksAnOutputDirectoryWithoutATree`, `RootMayHaveTheNameOfAKind`, `RunningHostFreesNothingForADamagedRemovalLogEntry`,
`JoinIsRefusedUntilAHostWithoutPathGuardsIsFenced` and `FirstHostSetsTheFeatureBit`. **`ShortReconnectTimeoutDoesNotFailTheFirstConnection` passed**, since it delayed no
handshake. Its replacement fails.

### Changes after 0e80aec

These verdicts come from reading the diffs only.

| Test | Verdict |
|---|---|
| `MappingLockTest`, `SqliteTest` (0728418) | Corrected behaviour. Where SIGBUS was expected, each host must now load the other's store. The deleted test was of the refusal |
| `FileThatDoesNotFitIntoTmpdirOmitsOnlyItself` | As strict: holes need no buffer now, so the file has data |
| `BrokenCommitTest`, `HeartbeatContinuesAfterAnAbandonedWrite` | Corrected behaviour: a call that needs only member 0 must succeed. The second restarts member 0, so that the write still blocks |
| `StreamProxy` | The old one was wrong: it took a server's connection for the test's own |
| `rename_among_moved_directories_gives_estale` | No longer an expected failure, but it skips any number of EINVALs, for an open bug that it names |
| `TruncationTest`, the model's link count, the replication sweep, `reservation_is_lost_with_killed_writer`, `io_uring_truncation_is_ignored` | Stricter |
| Three defect patches | Only a new context |

## The third review

A third reader, who wrote none of them, checked the changes of existing tests from 0e80aec to 066177c, except the defect patches. Nobody else has checked that reader's repairs.

| Test | Verdict |
|---|---|
| `rename_onto_moved_directory_gives_estale` (cff6973) | **Weaker.** A new case replaced a valid one. That is back as `rename_across_parents_onto_moved_directory_gives_estale`. It fails on aa3cbb3, and the new case also on 0e80aec |
| `abandoned_request_overwrites_later_put` | **Weaker.** The old script was right, and had shown a bug. `unread_request_overwrites_later_put` now shows that as an expected failure |
| `prune_removes_entry_after_hit` | The old limit of 4 s was wrong. **Weaker**, since a `prune` that removed nothing passed. It must now remove a quarter. It fails on version 1.1.0 |
| `rename_among_moved_directories_gives_estale` | **Weaker:** it passed if every rename gave EINVAL. It now allows 5, and 1 for each 100 successes. None occurred in 20 runs of at least 17,000 renames |
| The checker's exemption for ESTALE | **Wider** than its bug. It now covers at most 3 calls of a history, and none over HTTP. Each of the 3 known records has one. It still does not check for a concurrent move |
| The checker's errors among nested directories | **Wider.** A listing may now give only ENOENT. A move may still give EINVAL at any time, so [that open bug](../bugs/rename-beside-path-repair-gives-einval.md) cannot fail a history |
| The other changes of the checker and the recorder | Stricter, except for two documented kinds of `PUT` |
| `rename_succeeds_twice_after_partition` | As strict for its bug: 13 jobs were claimed twice on 0e80aec. With `--reconnect-timeout never`, it does not check that a stall of 12 s fails no call by default. The original once failed there, with an unknown errno |
| `MappingLockTest`, `SqliteTest` | Corrected behaviour, with stricter results. `DescriptorWithoutAMappingKeepsNoMappingLock` would also have passed by a handover, so it now claims the lock without requesting it |
| `reservation_is_lost_with_killed_writer` (0b60534) | It kills at the right instant, but then waits for the recovery. `paused_writer_holds_reserved_blocks` is the expected failure for the time before that |
| `io_uring_truncation_is_ignored` | The same assertions, but only for ambiguous submissions |
| `followed_symlink_counts_as_unused`, `refusal_without_token_ends_mount`, `open_directory_on_paused_host_blocks_flock`, `pause_host`, `StreamProxy` | As strict. The old ones depended on a duration or a port |
| `BrokenCommitTest`, `HeartbeatContinuesAfterAnAbandonedWrite`, `FileThatDoesNotFitIntoTmpdirOmitsOnlyItself` | Corrected behaviour, and as strict |
| `ShortReconnectTimeout...`, `RecordCorrectsOneFlippedBit...`, `unreserved_overwrites_consume_reservation`, `TruncationTest`, the model (b666e94), the replication sweep, `MountMetricsTest` | Stricter |
| c4c9c83 | Changes no existing test |

## The last changes

One more independent reading gave these verdicts. The gaps in the last column are open.

| Change | Verdict | It can miss |
|---|---|---|
| The expired guest of `run-main-job` | The old test was wrong. The first replacement also accepted a timeout and a hung client, and was corrected | ESTALE for an object that nobody replaced. Each client now reports its own error, and may have only one |
| A history's missing store after a fence | The old test was wrong, but the new one is too lax | Nothing known. It accepted any content after a reported failure, and now only bytes from before an unsaved store |
| The repairs of four weakened tests | Stricter than before | Three ESTALEs of renames in a history, and EINVAL of a nested move |
| `prune` beside a rename | The old test passed without its fix | Nothing known: `FindsEntryRenamedBetweenTheScanAndItsRemoval` has the case that it dropped |
| A refused `mount --replace` | The documented behaviour changed with it | |

## Changes after ad55577

The independent check of each fix also read its changes of existing tests.

| Change | Verdict |
|---|---|
| The expired guest, and a history's missing store (bde8898) | At least as strict |
| The defect patch `replication01-write-is-outside-mutex` | As strict: only its context changed |
| `CallerStateTest` (f21ae31), and the tests of aeb4bac, bd6fcca and de34310 | At least as strict |
| The HTTP, `export` and `prune` scripts (a90864f, 878dda6, 514e56d) | As strict or stricter. `prune` has its test of a rename after the scan again |
| The renames among moved directories (f33fe67) | Stricter: EINVAL is no longer excused |
| Two cases of `WritableMappingTest` (04158f6) | The same content, but an ambiguous zero now gives EIO. That accepts a weaker behaviour, which the independent check reached in plain use |

The changes of f93bc50, e32c99b, 1fc444a, 74ab003 and e741cd3 are at least as strict too, and so are those of `HttpTest.RoundTrips`, `connectors_harness.py` and the defect patch `replication09-restart-keeps-role`. A review found these two weaker, and both were repaired:

| Test | Change | Why |
|---|---|---|
| The simulator's scripted races | Their files are created without an execute bit | A change of an executable now writes the lock entry, which hid three injected defects. No scripted race or crash point covered that word any more. CTest now runs every scripted test with both modes. A first repair looped over them inside the races, and a review found that it summed their counts against the old limits |
| `SampleDoesNotFavorSmallDirectories` | Four hosts evict in turn, instead of one | With its defect injected, it passed 8 of 150 runs, and now none of 120. Repeating the eviction on one host did not help: 10 of 150. It had lost the check that other hosts evict nothing more, which is back |

## Changes after 8f41ed4

The independent check of each fix read its changes of existing tests.

| Change | Verdict |
|---|---|
| `tree_size_stays_wrong_after_counting_host_unmounts` (731d8a0) | **Weaker:** its limit rose from 25 s to 200 s. It is 25 s again |
| `fence_discards_store_into_changed_page` (3168ef1) | **Weaker:** it is marked `race`, so CI would not report its fix. The kernel can write the page back before the fence |
| `export_omits_rotated_log`, `seal_of_symlink_leaves_traversed_directory_writable` | Expected failures, since their fixes were reverted. Like most new ones they are marked `race`, although some look deterministic |
| The simulator's two modes (b43bb27), and `export_race_test.cc` | Stricter |
| `cut_off_host_grants_directory_flock` (44dcc84) | Stricter for a new open, but it no longer has a directory that was open for over a second |
| `hole_punch_beside_stores_waits_for_timeouts`, `lookup_beside_first_fault_zeroes_appended_data`, and the other scripts of mappings | As strict |

## Changes after b8b171a

| Change | Verdict of an independent check |
|---|---|
| `primary_replicates_change_of_damaged_page` (ca103f5) | As strict, with one more check. It fails in 4 of 4 runs on a build with its bug |
| `pause_daemon()` in six scripts (26813c8) | As strict: all six still fail on builds with their bugs. The two scripts of reservations miss theirs if no pause hits a loan, before (8 of 52 runs) and after (21 of 54); a larger sample of such hits showed no clear difference |

## Changes after 19255a7: a model's review

A language model that wrote none of these changes compared them, as of 5abd46dd, with version 1.2.0. It read the diffs, and ran only what the tables name. Nobody else has checked its repairs.

### Weaker than necessary

| Change | Verdict |
|---|---|
| `racing_rename_hides_submount_of_moved_directory` | **Repaired.** The new check of EBUSY made hundreds of lookups between the racing renames and the listing, although the bug was a state that the thread's last rename left. That check now comes first. It passed 4 of 4 runs, and was not run on a build with the bug |
| `WriteIsDelayedOnlyWhileItsHostEvictsFromANearlyFullPool` (b771cab3) | **Repaired.** It had to go, since it required a delay for another host's excess. But its replacements exceed only a budget. `WriteIsDelayedWhileItsHostEvictsFromAPoolThatItHasNearlyFilled` has the full pool again. At 97% the delay is proportional, and below the former 0.5 s. It landed without a run after a rebase onto 9a29eaab, with which it failed: one claim then covered the excess. cde63fef gave it smaller entries |
| A server fault of 14 s lasts until every host has reconnected (baec7a88) | **Not accepted, and reverted.** The old definition was wrong by the probe interval of 250 ms. The new one accepts EIO on all hosts until the slowest has reconnected, for up to 60 s for each host. No scenario plans such a fault, so only a stalled injector reaches it. It should end for each host separately, a few probe intervals after both the server and that host are running |
| The visibility model saves a page before another host extends it | **Repaired.** It avoided the EIO instead of expecting it, so no random sequence had an extension of a dirty page. Half of those extensions now come first. The saving may then give EIO, and the content must equal that on tmpfs. Two first versions allowed one and two errors from `close`, and failed: each `close` reports the error until an `fsync` has |

### Accepted tests

| Change | Verdict |
|---|---|
| The other 11 scripts that rename a directory above a mount | Corrected behaviour. Each requires EBUSY, unchanged names, the file in the tmpfs, and success after the unmount. EINTR is no longer accepted. 100 refused renames replace the loops of up to 2,000 rounds or 30 s |
| `store_beyond_cached_size_is_lost`, `AppendOfAnotherHostBeyondTheMappedLengthIsKept` | Corrected behaviour: EIO is accepted, and a silent loss is not. The second one's old sequence is now a test of its own, with the same content |
| Three scripts that inject a fault during `fsck --repair` (3ae7e0c5) | Their timing changed, but the old scripts were wrong: they waited for a catch-up that no longer starts. Each still showed its bug in one run on version 1.2.0 |
| `primary_replicates_change_of_damaged_page`, `ReplicaRepairsADamagedPageThatABatchChanges`, `move_back_to_retired_files_names_remedy` | Corrected behaviour. The second also forbids a failover |
| `ReplicaFileTest` | Follows the new interface. One case now calls `verify_page` itself, since the batch detects damage and `Change` does not |
| `RebootTest`, `HostRecordTest`, `HostFailureTest`, `ObsoleteStateTest`, `ReformatTest`, the simulator's operator, `run-main-job` | Corrected behaviour: `--powered-off` has the old effect, and three of them also check a plain `fence`. No random simulation has a plain `fence` of a mapped host |
| `run-systemd` | Corrected behaviour, by reading. It was not run, and CI does not run it |
| `RecoveryAndFenceOfItsTemporaryIncarnation` | As strict. It looked weaker without `is_powered_off`, but its hosts share a machine, so that option decides nothing |
| `cache_entry_paths.h`, `ImmutabilityAddsNoneToRename` | Corrected behaviour, with the same limit |
| The history checker accepts a failed `fsck` (f469e6f6) | The old checker contradicted the manual. It needs that one message, an unreplicated pool and an overlapping restart, and four other cases are tested to be violations |
| The history checker's ESTALE (2754c211) | Stricter: it needs a concurrent successful move, and the limit of 3 remains |
| `RestartLauncher`, the tracer's `fuse-submounts`, the logged seeds | The first two end deadlocks of the test itself. No limit, delay, probability or source of seeds changed |
| `RunTest` and its scenarios, `fence_discards_store_into_changed_page`, `LockQueueTest`, `FormatVersion2Test`, `FileOfVersion11GetsTheFeatureBitWithItsFirstRole` | Stricter |
| `refusal_without_token_ends_mount`, `replica_rejoins_while_its_file_is_overwritten` | As strict. Their set-up had an old protocol version, and a size that `serve` now refuses |
| `replication15-damaged-replica-keeps-role` | The same defect, but only the random seeds still catch it, and the sweep does not. The reason is a guess |
| The other seven defect patches | The same defects and tests, with a new context |
| `StatusIncludesWhatIsStillToBeEvicted` (9a29eaab) | Newer than 1.2.0. Its tolerance rose from a sixteenth to 64 entries, the new size of a claim |
| `fenced_mapped_host_overwrites_data`, `cut_off_daemon_grants_flock_of_newly_covered_directory` | As strict: they share their unchanged steps with new scripts |
| All other tests, fixtures and harnesses | Only moved code, renamed calls and added cases |

### CI

| Check | Result |
|---|---|
| The stages | Each old stage has a successor with the same filters, kernels and value of `enable_uring`. The guests run more scripts. Nothing is retried. The stage `uring` listed 651 tests, and the release stage had skipped 643. `conda` listed all 38 cases. The sanitizers' lists were compared only by their filters |
| The tests by name | Four GoogleTest names and one script are gone, and each has a replacement above. No script that passed became an expected failure, and none gained `race`. An expected failure must now show its listed symptom |
| Skipped tests | Only the release stage may skip, and only a test that the stage `uring` selects. In an experiment with the combined stage's copy of CTest's list, both kinds of skip, a SIGSEGV and a timeout were each reported as a failure |
| `run-isolated` | Returns the test's status, and keeps each timeout. A sanitizer report fails the test. It kills a daemon that outlives its test, whose leak check at exit then does not run |
| The caches | Only passes are recorded. Spin's key has the model, the flags, the script and the version. That of clang-tidy has every included file, but not clang's shared libraries. The defects cache only objects |
| The defects | Stricter: a timeout or a program that does not start is no longer a caught defect |
| Regression scripts reserve one or two cores instead of four | No limit changed, but the scripts run under more load |
| `check-layers` | Stricter within `src/fs` |
