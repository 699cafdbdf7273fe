# The time and reliability of CI

## Problem

`.ci/run` took 50 minutes on 32 cores, and two of its last five runs failed on tests that fail only now and then. Each failure had removed its own logs.
By samples, a run with empty caches is about 890 CPU-minutes, which is 28 minutes of 32 cores, so scheduling alone could not reach 25.

| Work | CPU-minutes | Repeated with warm caches |
|---|--:|---|
| Release and sanitizer builds, Spin | 225 | No |
| clang-tidy | 165 | No |
| Defect patches | 33 | Only the links and tests |
| Release, io_uring and conda tests | 150 | Yes |
| Guests | 160 | Yes |
| Tests under ASan and TSan | 150 | Yes |

The measurements below were taken on Linux 7.3 at a load of 35 to 115, so their wall times are upper bounds.

## What each change gains

| Change | Before | After |
|---|---|---|
| Regression scripts reserve one core, or two, instead of four. The 525 scripts took 4,325 s and 1,551 s of CPU time, which is 0.36 cores | 9.0 minutes of 32 reserved cores | About 2.9, computed |
| clang-tidy's passes are cached under a hash of the file and all that it includes | About 20 s for each of 738 files | 0.9 s for a run on one file, from another checkout too |
| Spin's results are cached | 197 s | 1 s |
| The defects compile through ccache | 33 CPU-minutes for all; 65 s of CPU time for five patches of one source each | 50 s for those five, which is their tests. A patch of a header saves more; not measured |
| The release build in a new checkout, whose ccache already worked | | 11 s on 8 cores |
| Downloads are outside the checkout | 20 s to 3 minutes | 1 s |
| CTest gets the last durations, and starts the longest tests first | A tail of up to 90 s in each of four runs | Not measured alone |
| One CTest process runs the io_uring, conda, main-job, ASan and TSan tests | Five runs in turn | Not measured alone |
| The guests, the defects and the simulators under ASan run beside those tests, which use about half of their reserved cores | In turn | Not measured alone |

`./dev check` took 107 s with 6 jobs after a change to one test file, and ran 883 tests.

## Priorities

Tests in real time keep the normal priority, and together reserve no more cores than exist. The histories run first, and the low-priority stages start after them.

The first plan put the guests under `SCHED_IDLE`, since their clocks count instructions. That was rejected by reading: a guest's clock follows real time while the guest is idle, also while it waits for a
file from a QEMU thread that is not scheduled. At a weight of 3 against 1,024, that wait can be a second for each competing thread. They run at nice 10, a weight of 110. Only work without any timeout is idle.

Concurrent CTest processes were rejected too. `ProtectionTest` changes sysctls of the whole machine and must exclude every other test, and separate processes would each reserve all cores.
`.ci/stages.sh` instead copies the selected tests of several builds into one `CTestTestfile.cmake`.

## Not done

- **Unity builds and precompiled headers.** Five test files compiled in 8 s instead of 33 as one unit. With warm caches that saves nothing, and one changed file would rebuild and lint its whole unit.
  The anonymous namespaces of a unit would also have to use distinct names.
- **A key from the preprocessed source** for clang-tidy would miss a removed `NOLINT` comment and unused macros. `clang-scan-deps` lists the included files instead.
- **Pinned kernels.** Debian removes superseded packages. The cache keeps a machine on the kernel that it first downloaded.

## Isolation

`tests/support/run-isolated` costs about 0.06 s of CPU time for each test. All 525 regression scripts and 1,560 GoogleTest cases passed through it unchanged. It had to handle these:

- A new PID namespace gives every test the same PIDs, and `core_harness.py` chooses its one CPU by PID. All those scripts would have shared a CPU, so the namespace's PIDs start from the outer PID.
- A private `/tmp` hides a checkout that is in `/tmp`. Each entry that the command line or the environment names is bound into the new one.
- CTest's timeout kills the process that would keep the logs, so `run-isolated` has the test's timeout, and CTest's is 10 s longer.
- Fourteen Python harnesses remove their directories before their verdict is known. `sitecustomize.py` makes `shutil.rmtree` copy the logs first, which also covers later harnesses.
  A process that watched for logs was rejected, since it would touch the mounts of stopped daemons.

The tools from conda-forge first moved to `~/.cache`, which failed two cases. User nobody cannot enter root's home, and `bazel.sh` took a JVM warning with that path for a warning about the cache.

## Defects and timeouts

`run_defects.py` counted any timeout as a caught defect. With the limit raised to 150 s, 100 of 101 defects failed their test in time. `r12-mutable-names-are-cached` failed two assertions and then hung.
A mark for expected hangs was written and removed: the tests now end at their first failed assertion, and no timeout counts.

## Expected failures

The runner accepted any exit status 1 as the known bug. It now matches the whole verdict, which showed at once that `concurrent_directory_renames_give_estale` can give ELOOP, in 1 of 7 runs.
That outcome [was thought to be fixed](../bugs/concurrent-directory-renames-give-estale.md), and its entry now names both errors.

| Script | Runs that showed the bug | Mark |
|---|---|---|
| `copy_gives_false_end_of_file`, `direct_read_among_many_changed_pages_is_lost`, `new_owner_cannot_set_times`, `parent_is_stale_after_move`, `write_of_untraceable_process_gives_eagain`, `other_pid_namespace_write_gives_eagain`, `repeated_call_after_outage_gives_enomem` | 100 of 100 each | `race` removed |
| `paused_host_blocks_unmapped_program`, `paused_host_blocks_write_of_exited_program`, `other_pid_namespace_setxattr_stalls_after_remote_change` | 40 of 40 each | `race` removed |
| `kill_after_lookup_detaches_submount` | None of 7 on 7.3, with 800 kills each. 3 of 3 on both 6.1 and 6.12, within 5 kills | A kernel range instead of `race` |
| `io_uring_write_at_position_gives_espipe` | None of 7 on 7.3. 3 of 3 on both 6.1 and 6.12 | A kernel range |
| `paused_writer_holds_reserved_blocks` | 25 of 40 | `race` |
| `concurrent_directory_renames_give_estale`, `unprivileged_daemon_fails_listing_of_locked_directory` | 1 of 7 each | `race` |
| `sendfile_beside_local_append_returns_zeros`, `other_pid_namespace_open_below_moved_directories_gives_estale` | None of 7 | `race` |
| `stat_mixes_two_versions` | 7 of 7, but once with only 3 hits among 18,693 versions | `race` |

The kernel versions that changed the two ranged scripts are unknown. The ranges end at 7.2, so a kernel from 6.13 to 7.2 that passes will ask for a shorter range.

## Stages and priorities in version 1.3

| Stage | Runs | Priority |
|---|---|---|
| `lint`, `spin` | The static checks and the Spin models | Idle |
| `release` | `./dev test`, without FUSE over io_uring. It starts with the histories, which run alone | Normal |
| `demo`, `readme` | `./dev demo` and the README's examples | Normal |
| `guests`, `defects`, `asan-simulation` | The tests on [older kernels](../../docs/internals/development.md#older-kernels), the defect patches, and the simulators under ASan | Low |
| `uring`, `conda`, `main-job`, `upgrade`, `asan`, `tsan` | The tests over io_uring, `run-conda`, `run-main-job`, `run-upgrade`, and the tests under both sanitizers. One CTest process runs them after `release`, as `combined` | Normal |

Every checkout shares ccache and `~/.cache/poolfs-dev`, which holds the downloads, the tests' last durations, and the passes of clang-tidy and Spin under hashes of their inputs.
The tools from conda-forge are in `/var/lib/poolfs-dev`.

Both sanitizer presets disable compiler warnings, which the instrumentation makes unreliable.
ThreadSanitizer checks the private memory of the daemon and the server. It treats two requests as
concurrent only if they overlap in time. It ignores pool memory, which the [simulation](../../docs/internals/testing.md) covers.

`FAILURE_DIRECTORY` replaces `/var/tmp/poolfs-failures`.

| Path in that directory | Content |
|---|---|
| `output.log` | The test's output and its sanitizer reports. After a timeout, also the state of each thread |
| `tmp/evidence/` | The logs of its daemons and servers. For a fault test, also `seeds.log` and the history, which `poolfs_fault check DIRECTORY` reads |
| `tmp/` | What it left in `/tmp`, such as the record of `tests/history` |
