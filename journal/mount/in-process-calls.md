# Calls inside the process: a read-only or a writable mapping

**Deleted.** 72d6f97 is the last commit with this code. See [the last section](#deletion).

## Problem

A call through the [channel](direct-channel.md) needs a second CPU, or a wake-up. A process that may open the pool can do without, at some risk.

Both designs run the daemon's `Executor` on a `Guest`: a `Volume` with its host's index and incarnation, and no record or thread. Whatever that declines goes to the daemon.

## A: read-only

A batch with a store fails, so a reader that would have to help asks the daemon. An open file needs a hazard slot:

| Option | Result |
|---|---|
| The process announces the inode, and the daemon stores the slot later | Wrong. A full pool reclaims without a grace period, so the file can be freed in between |
| Copy a small immutable file at the open, and hold nothing | A later `mmap`, `fork` or `fchmod` needs the inode, which may be gone |
| **The daemon opens the file** | Chosen. One round trip, which also records the use. A hit needs another for its touch anyway |

The guest's own table of pending accesses tells when a read of a mutable file must be reported.

## B: writable

The process borrows one worker and 15 hazard slots. A closed socket is no evidence under R10, and a pid says nothing after `exec`. The evidence
is a lock of the open file description behind the mapping, which the kernel releases exactly when no store is possible.

The other direction matters too: if the daemon dies, another host takes over its record, while the borrower may be paused in a commit. So the borrower
also maps the host's state file, which keeps that lock.

## Figures

Medians of three rounds of `DURATION=1s bench/direct/compare-access` at 6e13f19: a cache tree, an idle virtual machine with 32 CPUs, Linux 6.18, 4 KiB pages.
Each client is a thread of one process, with a mount of its own.

| | tmpfs | mount | channel | A | B |
|---|---|---|---|---|---|
| 8 clients, operations/s | 126,000 | 24,000 | 209,000 | 128,000 | 196,000 |
| CPUs used | 6.7 | 6.0 | 12.4 | 11.3 | 6.9 |
| 48 hosts at the peak, p99 of publish, µs | 647 | 2,261 | 1,065 | 893 | 430 |
| of a hit | 1,008 | 2,753 | 1,196 | 1,278 | 819 |
| of a miss | 252 | 721 | 467 | 352 | 315 |
| 48 hosts, small files, operations/s | 256,000 | 154,000 | 436,000 | 434,000 | 1,292,000 |

One client, without the preloaded library, with 20,000 files (`poolfs_direct_bench`), in µs:

| | channel | A | B |
|---|---|---|---|
| miss | 2.7 | 2.2 | 2.2 |
| hit, 4 KiB | 10.8 | 9.9 | 5.2 |
| hit, 100 KiB | 50 | 15.6 | 10.4 |
| publish, 4 KiB | 24 | 15.3 | 14.0 |
| publish, 100 KiB | 44 | 34 | 23 |

I expected A to beat the channel everywhere. With 8 clients it lost, probably to the page faults of mappings that are a second old: the daemon has
had those long ago. So A now leaves opens and small reads to a daemon thread that is polling anyway. That has not been measured on an idle machine.

## First decision

B is the fastest, by three times once the CPUs are all busy. A is the default nevertheless, because one stray store under B can damage every host's files. Protection keys
were not tried: a wild jump or a corrupted heap still reaches the code that holds the key. B stays as `POOLFS_RUN_ACCESS=writable`.

The engine is a second shared object, loaded after 500 calls. That number is an estimate. It has its own copies of libstdc++, fmt and spdlog, because
loading the system's would fix their versions for the rest of the program.

## Deletion

An independent load compared the engine with the channel alone, in three alternating runs on Linux 6.18:

| | With the engine | Without it |
|---|---|---|
| 8 clients, operations/s | 132,000 to 147,000 | 170,000 to 198,000, or 1.65 times tmpfs |
| 48 clients with small files, operations/s | 316,000 to 370,000 | 308,000 to 332,000 |
| p99 of a hit at the peak, ms | 1.3 to 1.4 | 1.5 to 1.9 |

So my guess was wrong: leaving small calls to a polling thread did not remove A's loss. Its gains need a process that makes thousands of calls,
which only the benchmark does. ccache exits sooner, and neither Bazel nor Go is served at all. B's factor of three needs a mode that can damage the pool.

The engine also had costs outside its own 781 lines:

- It put special cases into R9 and R10: a host without a record, hazard slots of another process, and a record that outlasted its daemon.
- It needed `dlopen` and `malloc` inside an intercepted call. That deadlocked a program whose library constructor waited for a thread that used a file.
- The whole library had to be position-independent code.
