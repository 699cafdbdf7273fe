# Testing on older kernels, and the daemon under sanitizers

## Problem

The README names Linux 6.1 as the oldest kernel, but every test ran on the development machine's 7.3.
FUSE differs between them in ways that programs see: on 6.1 `MAP_SHARED` gave ENODEV, so mold could not
link. No test had opened a DAX device either. The sanitizers covered the library, but not the daemon or
the server.

All times are from a shared 32-core virtual machine, at a load average between 15 and 200.

## Guests

These results are on the host's clock. [guest-clock.md](guest-clock.md) has its replacement.

| Question | Tried | Result |
|---|---|---|
| Accelerator | KVM, selected if QEMU can create a virtual machine | The probe succeeded, but the nested KVM never ran a kernel: 6.1 printed nothing for 40 s, and 6.12 ended in "KVM internal error". The detection was removed |
| | The emulator (TCG) | A boot and one command take 9 to 12 s. Chosen |
| QEMU | 10.0 from bookworm-backports, unpacked under `build/guest` by an APT with private sources | 6 s and 98 MB, and the system's packages and sources stay as they are. Debian 12's 7.2 was not tried: its emulator is reported to split 16-byte loads |
| Root file system | The host's root over 9p, read-only under an overlay in memory | Test binaries contain the paths of the checkout, and `POOLFS_BINARY` can be anywhere. No image has to be built |
| Distribution of tests | Each guest claims the next test, in a process of its own | Cases take 1 to 175 s and alternate between the backends, so fixed shards would be uneven. A guest that hangs or panics fails one test and is replaced |

The first runs, before any fix to the mount:

| Kernel | Tests | Time | Failures |
|---|---|---|---|
| 6.1 | 150 of `tests/fuse` | 220 s in 6 guests | 8 by ENODEV from `mmap`, and 2 of `NodeLimitTest` |
| 6.1 | `linkers.sh` | 95 s | bfd, gold and lld pass, and mold fails with ENODEV |
| 6.12 | 150 of `tests/fuse` | 261 s in 4 guests | 2 of `NodeLimitTest` |
| 6.1, 6.12 | The main job on a DAX device | 89 s, 81 s | None. About 300 operations per second in each guest |

- `NodeLimitTest` assumed the prune notification of Linux 6.18. On older kernels it now remounts, which
  shrinks that mount's dentry cache, and expects the same bound. Over TCP it takes 175 s of its 300 s
  timeout under emulation, so CI selects only the mapped case there.
- `RoundTripsOfPublishAndFetch` counted 9 round trips instead of 7 on 6.1. The first guess was an extra
  request from that kernel. At a lower load both kernels gave 7: in a slow guest the median includes the
  daemon's periodic batches. It does not depend on the kernel, so the guests do not run it.
- The guests lacked `tcp_diag`, which Debian loads on demand. Each connection to a memory server then made the kernel
  request the module, and handshakes timed out: 3 cases of `tests/direct` failed. A wrong guess
  for the slow TCP cases was an unstable TSC; the guests keep that clock source.
- The two `MappedSpaceTest.Faulted*` cases take 4 s on a mapped pool on 6.12, and 273 s or more over TCP, of a
  timeout of 300 s. CI selects only their mapped cases there. The same holds for `ServesMoreThreadsThanSlots*`, whose 72
  threads take 21 s on a mapped pool, and had not finished over TCP after 200 s.
- Guests that booted on an oversubscribed host sometimes had RCU stalls from their boot on. Of 12 boots at a load of 300, one ran its clock at about twice the real rate,
  and two reported a disconnected timer. The command line now has the host's TSC frequency, and disables both checks. Disabling ERMS and 5-level paging gained nothing (80 s against 90 s, and 12 s against 8 s).
- The clock was a wrong guess for the RCU stalls: one of the next 14 boots of 6.12 had them again. `info lapic 1` showed the timer's vector in service on the idle CPU 1,
  so an EOI had been lost about 3 s into the boot. CPU 1 now starts after the PCI devices are set up. That their remapping loses the write is unproven.
- An idle cluster over TCP takes about 70% of an emulated core, so a starved guest makes no progress at all. A case of 8 s had not finished after 200 s on 20% of a core.
  A guest uses 1.2 cores, so CI runs 3 for every 4 cores, and only `SCHED_IDLE` work beside them.
- Filling the pool with `head -c` took 176 s on two busy cores. The main job uses writes of 1 MiB instead.
- One run of 160 tests never reported one of them. The host polled each guest with `read -t 1`, which can
  lose bytes as it times out: 12 of 4,000 lines in a test with a timeout of 1 ms. The read now blocks, and
  the end of QEMU is an end of file.

## Sanitizers

A test sees neither the stderr nor the exit status of a background daemon. `./dev test` therefore gives
all processes one `log_path`, and fails if a report is there. Temporary defects, each of which fails the run:

| Defect | Tests that failed by themselves | Report |
|---|---|---|
| A leak, a heap overflow or a signed overflow as a background daemon exits | 0 of 6 each | ASan, ASan, UBSan |
| A leak in each session of the server | 0 of 6 | ASan |
| `NodeTable::bind_name` without its lock | 0, 3, 1 and 3 of 8 on the four transports | TSan, on all four |

One defect was not detected: the server's `add_session` without its lock, in 4 short tests. The cause was
not examined.

**ASan and `fork`.** One of 412 tests hung: its child waited in `free` for an allocator lock that a thread
of the parent had held during the fork. GCC 12's runtime has no fork handlers. The tests now register
their own, which needs the static runtime. A program that forks beside four threads that allocate had 2
hung children in 3,000 without the handlers, and none with them.

**TSan** first reported two kinds of false positive:

| Report | Cause | Annotation |
|---|---|---|
| Copies from and to the pool | Words are accessed by inline assembly, and a reader validates after it copies | The mapping is ignored |
| A node or file handle, created on one ring and used on another | The kernel orders the two, but TSan sees no system call for io_uring | A request happens after every request that has ended |

The second annotation was first in the ring. That left the reports between a ring's request and the
FORGET that follows it on `/dev/fuse`, so it moved to the dispatcher. It hides races between requests
that do not overlap in time, which is why CI includes the fault scenarios, for their concurrent load.
With both annotations, 505 tests gave no report. ASan and UBSan gave none either.

A third kind came with the threads that have a descriptor table of their own: TSan took descriptor 4 of two such threads for one.
It has no annotation for that. Suppressions by source file also hid every race on memory in those files, so a report hook replaced them. It drops a
report only if its location is a descriptor, and one of its threads has a table of its own.

The fault scenarios `pause`, `pause-beyond-lease` and `rename-steps` took 187 to 341 s each on a mapped
pool under TSan, so CI leaves them to the release build.

**Open.** Under TSan at a load average above 100, `full-pool-faults` over TCP failed once: `futimens` gave
ESTALE on a descriptor whose job began outside any long pause of its host. The likely cause is that a
resumed host serves an `open` before its monitor has made it live again, and reclaimers ignore the hazard
slots of an expired host. That run kept no history, and 15 further runs passed.

`SignalInterruptsAWaitingRead` over io_uring failed in one of three TSan runs: its shell did not exit within
60 s of SIGTERM. The cause is [not confirmed](intermittent-tests.md#failures-of-whole-runs).

## The scripts in version 1.3

```sh
tests/guest/run 6.1 --gtest_filter='LockTest.*'   # cases of tests/fuse, spread over the guests
tests/guest/run 6.12 fuse 'tools:*.Linkers/*'     # several directories, each with an optional filter
tests/guest/run 6.1 -- bash -c 'uname -r; "$POOLFS_BINARY" --version'
POOLFS_BINARY=/tmp/old-poolfs tests/guest/run 6.1 --gtest_filter='*mmap_dev'
```

A guest sees the host's root directory, except `/dev`, `/proc`, `/run` and `/sys`, and its changes
are discarded. It has Debian's `fs.protected_*` settings, and only a loopback network. A skipped test
fails. The cases on FUSE over io_uring are not selected, because these kernels lack it.

A guest's clock advances by 1 ns for each instruction, and in real time only while the guest is idle.
So its timeouts do not depend on the host's speed or load. One host thread runs its two CPUs in turn.

`tests/guest/run-main-job 6.1` runs `poolfs bench` in three guests that share one `/dev/dax0.0`,
on a nearly full pool. It pauses one guest beyond its lease, kills it, boots it again, and ends with
`fence` and `fsck`. The guests share the host's CPU caches, so this tests neither cache-line write-back
nor a fabric.

CI runs both scripts on both kernels. With fewer than 8 cores it runs only Linux 6.1 and mapped
pools in guests, and only the tests with concurrent load under ThreadSanitizer.

| Variable | Default | Meaning |
|---|---|---|
| `JOBS` | All cores | Each guest takes one, or two with `ACCELERATOR` |
| `ACCELERATOR` | Unset | `tcg,thread=multi` runs the CPUs in parallel on the host's clock, as `run-main-job` does. `kvm` is untested |
| `GUEST_MEMORY` | `3G` | For each guest, allocated on use |
| `TIMEOUT_SECONDS` | 1200 | A guest that prints nothing for this time, by the host's clock, fails |
| `DEBIAN_MIRROR` | `http://deb.debian.org` | The source of QEMU and the kernels. Delete `~/.cache/poolfs-dev/guest-*` to update them |
