# The clock of the test guests

## Problem

One CI run failed in the Linux 6.1 guests, and the name of the test was lost. The guests ran on the host's clock, 20 to 100 times slower than the host, depending on its load.
Tests and daemons have dozens of timeouts that assume a real machine: 300 s for a cluster, 120 s for a lease, 15 s for a reconnection, and 2 s or 0.1 s for the daemon's calls on its own mount.
The periodic work of an idle cluster over TCP took 65% of a starved guest, so its slowdown grew faster than the load.

At a load average of 100 to 180 on 32 cores, two of the first 127 tests failed, both by the cluster's timeout. The original failure was not identified.

## Options

The workload is a boot of Linux 6.1 and four cases of `tests/fuse`, at that load. Each variant ran once, so a difference of 15% means little.

| Option | CPU time of QEMU | Time of `OneOfTwoLinksWins/tcp_dev` on the guest's clock |
|---|---|---|
| Host's clock, `-cpu max` | 132 s | 149 s |
| Without 5-level paging, protection keys, SMAP, SMEP, MPX and SVM | 126 s | 152 s |
| Also without ERMS, FSRM and AVX2 | 116 s | 135 s |
| The second row without the kernel's hardening and address randomization | 131 s | 177 s |
| Host's clock, one thread for both CPUs | 119 s | 181 s |
| `-icount shift=2`, without 5-level paging, ERMS and FSRM; one more case | 66 s | 3.6 s |
| The same with `shift=0`. **Chosen** | 71 s | 0.9 s |

The first guess, that some emulated CPU feature was the cost, was wrong: QEMU's largest items are its lookups of translated blocks. Three more options were not built:

- Longer timeouts in the tests would leave those of the daemon.
- A false TSC frequency would slow the guest's clock by a constant factor, which still depends on the load.
- `-icount sleep=off` skips idle time, and so would let timeouts expire while the guest waits for a file of the host.

`huge=within_size` on the guest's `/dev/shm` cut a short case from 486 to 377 ms. It is not used, because Debian does not set it, and it changes how `mkfs` allocates.

## Result

With 6 guests at a load of about 140, all 638 cases passed on each kernel: in 1,026 s and 4,000 s of CPU time on 6.1, and in 1,245 s and 4,900 s on 6.12.

A repetition on 6.12 found a real race: `msync` gave EIO in `StoresDuringACopyIntoThePageAreKept`. A write-back listed the host's own changes before it read the pool,
so it took a write that committed in between for another host's. It now lists them after the read. The case itself did not fail in 40 further runs. Stores and `sync_file_range`
beside ten `pwrite` calls, over TCP on Linux 7.3, gave EIO in 8 of 1,800 rounds before the fix, and in none of 1,800 after it.

## Costs

- The two CPUs of a guest run in turn, so they interleave less finely than parallel ones. `ACCELERATOR=tcg,thread=multi` still runs them in parallel.
- `run-main-job` stays on the host's clock: its guests need atomic instructions on shared memory, and a common time for their leases.
- A loop that is bounded by time does far more rounds. The 3 s of `AsynchronousReadsDoNotWaitForMunmap` take up to 141 s.
- Linux 6.1 falls back to the HPET without `tsc=reliable`.
