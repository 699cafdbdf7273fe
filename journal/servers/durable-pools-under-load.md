# Durable pools under load

[Durable pools](durable-pools.md) had three unmeasured or missed goals: at most two flush times for a publish, nginx's rate beyond memory, and 2% of the capacity in memory.
The third is met now. The first two are not.

## Flushes

The first guess was that a publish waits for four flushes. `strace` of the flushing thread, beside one client that publishes objects of 104 kB on average, shows otherwise:

| Flushes for each publish | One copy | The primary of two |
|---|--:|--:|
| HTTP | 1.16 | 1.16 |
| Mount: create, write, rename | 3.14 | 3.17 |

The fractions are refills of reservations and wrong assumptions. Each of the mount's three calls confirms a change, so none can go without weakening P1.
A first count used the thread's `syscw`, and gave 2.25 and 6.25, because it includes the writes to the event loops' eventfds.

The remaining time of a `PUT` is four wake-ups (to the loader and back, to the flusher and back), the read of the old blocks, their private copy, and the copy into the group.

## The log's mutex

With 2 GiB under a limit of 400 MiB, the server had a sixth of nginx's rate. Copy-on-write faults were 18% of its profile, half of that in TLB flushes, and some ran the cgroup's reclaim.
All of them happened under the log's mutex, which each reply took too. Three changes went in together, and were not timed separately:

| Change | Why it is safe |
|---|---|
| A session makes the private copies with `MADV_POPULATE_WRITE` before its change, on a loader if the pages are cold. A page that was never mapped needs no TLB flush | A copy equals the image. A release skips pages that are being copied, since the kernel only compares the page table entry before it installs a copy |
| A reply takes a mutex of its own, and waits only for a running change that overlaps its batch | A change names its regions before its stores, and unlists them only after the tracker has them |
| A checkpoint releases pages outside the mutex | A change that overlaps the released range waits for the release |

With one gateway, the gain was lost in the noise. A host has [at most eight requests](bounded-connections.md) in flight, and then sends misses together with batches that wait for the disk.
So that benchmark measured the host, and it now uses eight. That limit remains for a single host with many clients.

One run each, with 1 GiB under 250 MiB and a load average of 150:

| | Operations/s | Miss p50, p99 | nginx, operations/s |
|---|--:|--:|--:|
| Before | 2,310 | 3.3, 21.8 ms | 10,590 |
| After | 4,200 | 1.0, 12.3 ms | 9,970 |

## Results

cb58eb8e (before) and 3281210c (after) alternated on a virtual machine that ran nothing else, but whose CPUs waited for the host for up to 124 s in a run of 100 s.

| One client, µs | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Before: publish p50 in memory, durable, and fio's flush of 104 KiB | 549, 1,901, 224 | 438, 926, 293 | 397, 1,098, 210 |
| Added flush times | 6.0 | 1.7 | 3.3 |
| After | 504, 1,737, 228 | 418, 745, 218 | 487, 1,327, 226 |
| Added flush times | 5.4 | 1.5 | 3.7 |
| After: miss p50 in memory, and durable | 307, 283 | 262, 143 | 279, 223 |

So the changes gain nothing measurable for one client, and the goal was met in one run of three. A miss costs nothing more.

| After, with 8 GiB under 1 GiB, for 5 s | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Operations/s in memory | 24,249 | 13,969 | 17,770 |
| Durable | 3,860 | 4,139 | 5,263 |
| nginx | Timed out | 13,245 | 15,613 |
| Durable hits/s, and fio's reads/s | 1,946, 18,580 | 2,074, 17,422 | 2,638, 27,443 |
| Miss p99 in memory, and durable, ms | 3.7, 11.3 | 5.1, 10.9 | 3.8, 8.2 |

The earlier commit never got its durable result within the 80 s that a run had. Hits alone ran once, with 1 GiB under 250 MiB on the loaded machine: 1,840/s, against 9,380 for nginx and 21,900 for fio.

Afterwards, the loaders have a third of the server's profile, and half of that is reclaim. The roofline is fio's rate. These were considered, and not built:

| Option | Expected gain | Obstacle |
|---|---|---|
| Move received pages into the mapping with `mremap` | No read of old blocks, and two wake-ups fewer | Each write and release takes the address space's write lock, which reclaiming readers hold for milliseconds. Each extent is a mapping, of at most 65,530 |
| Read ahead after a cold write | The same, in a new pool | Wasted reads once the free space is fragmented |
| Serve clean data with `pread` | No mapped pages to reclaim, and large folios | A second path for page sums and dependent reads. It seemed the likeliest way to nginx's rate, but [is not enough](#cold-reads-and-writes) |

## The starved checkpoint

The assumption so far was that the cold pages limit the rate. A control refuted it: 1 GiB of data gave 5,104 operations/s under a limit of 300 MiB, and 5,211 under one of 4,000 MiB, without any disk read (one run each, on a loaded machine).
**With 20% publishes, the write path is the limit.** Timers showed that the log was full for up to 21% of the time, while the checkpoint waited for `flush_mutex_`.
The flusher locked that again right after each group, so the checkpoint kept waiting long after its own group was durable.

Since 24d7ff87 a caller waits for its position, on a condition variable. In three alternating runs, the time with a full log fell from 12%, 3% and 15% to 0%.
The commit and its parent then alternated on a quiet machine, with 8 GiB under 1 GiB, for 5 s:

| | b1c205a6 | 24d7ff87 |
|---|--:|--:|
| Operations/s | 6,342, 6,202, 6,348 | 7,675, 8,337, 7,273 |
| Hit p99, ms | 15.2, 14.3, 15.2 | 11.4, 10.7, 12.5 |
| Miss p99, ms | 6.4, 5.5, 4.5 | 4.7, 4.4, 5.2 |
| Publish p99, ms | 25.4, 22.8, 23.6 | 18.9, 18.1, 18.6 |

That machine lacked nginx and was quieter than the one under [Results](#results), so only these two columns compare. No test fails without the change, since the starvation needs the scheduler's cooperation.

## Cold reads and writes

[The prototypes](durable-cold-paths.patch) apply to 24d7ff87. Each ran three times in rotation, with the change above, and with 1 GiB under 300 MiB for 4 s.
The machine was loaded, so the rates are noisy. CPU time and bytes are the server's, for each operation. Hits are 52 kB of an average operation, and publishes 21 kB.

| Change | Operations/s | CPU, µs | Read from the disk, kB | Verdict |
|---|--:|--:|--:|---|
| None | 4,717, 3,182, 4,670 | 430, 377, 482 | 20, 23, 28 | |
| No `MADV_RANDOM` (`normal`) | 4,509, 3,264, 3,660 | 464, 400, 521 | 33, 29, 26 | Worse |
| `MADV_WILLNEED` in steps of 2 MiB (`large`) | 4,672, 3,783, 4,160 | 400, 399, 448 | 21, 22, 23 | No gain |
| 8 loaders in place of 64 (`few`) | 3,890, 3,504, 4,600 | 428, 442, 406 | 24, 22, 21 | No gain |
| A checkpoint drops its pages from the page cache (`drop`) | 4,098, 3,872, 4,834 | 343, 443, 392 | 30, 31, 31 | More reads |
| A cold write maps anonymous pages, without a read (`anon`) | 4,224, 2,878, 4,628 | 438, 415, 436 | 21, 23, 21 | No gain, and unsafe. Private copies took five times as long |
| `pread` of clean data (`pread`) | 5,289, 3,563, 5,121 | 330, 358, 429 | 28, 25, 32 | 11% faster. Not worth a second read path yet |
| The waiters for a flush have their own mutex (not in the patch) | 3,281, 3,791, 4,996 | 375, 442, 436 | 25, 25, 23 | The changes wait longer for the log's mutex instead |
| nginx | 11,084, 12,826, 15,006 | 146, 136, 132 | 16, 15, 15 | |

| Only hits, for 3 s | Hits/s | CPU, µs | Of that in loaders | Read from the disk, kB |
|---|--:|--:|--:|--:|
| No change | 3,873, 4,712, 8,548 | 372, 358, 332 | 179, 177, 168 | 55, 54, 44 |
| No `MADV_RANDOM` | 3,570, 5,238, 7,866 | 370, 358, 487 | 198, 198, 324 | 47, 43, 71 |
| `pread` | 4,032, 5,125, 14,580 | 319, 304, 208 | 101, 101, 78 | 47, 47, 38 |
| nginx | 13,773, 15,716, 21,888 | 150, 159, 149 | | 37, 39, 38 |

- The kernel does ignore references through a mapping with `MADV_RANDOM` (`invalid_folio_referenced_vma` in `mm/rmap.c`), and the mixed load had no active file pages. Without the advice it has some, but each major fault may read around its page (`do_sync_mmap_readahead`), and the reads did not fall.
- The server reads 1.2 to 1.9 times nginx's bytes, with about half of its page cache, since its anonymous memory counts too. That does not explain a factor of three.
- In the profile of the mixed load, `madvise` has 26%, reclaim 13%, and the TLB flushes of reclaim 6%. `pread` removes 43% to 54% of the loaders' time for hits.
- The largest remaining wait is for the log's mutex: on average, 1.4 to 2.7 event loops are blocked on it, with all their connections. Changes hold it for 21% to 34% of the time, and the flusher writes or synchronizes for 63% to 70%.

So the next step is to shorten the changes under that mutex, which copy their data twice and insert each page into a hash set. Large folios and the further round trip of a cold hit were not tried.

## Memory

One entry for each 4 KiB takes 8% of the size. Untouched pages cost nothing, but the table is hashed, and only the limit bounds the heaps.

| Default on a disk | Verdict |
|---|---|
| Unchanged, with a documented option | The default misses the goal fourfold |
| One entry for each 48 KiB | No slack for objects of 100 kB |
| One for each 32 KiB, and the old default up to 1,048,576 (chosen) | 1.8% with all sums and page tables. A large pool of small objects needs `--max-entries`, or its records run out before its blocks |

A pool of 16 GiB with 524,288 entries and 13 GiB of objects had 300 MiB of anonymous memory and 27 MiB of page tables. The metadata's mappings had 185 of their 232 MiB resident, and the data's had 17 MiB.
The limit was given explicitly, since the default has that ratio only from 32 GiB on.

## Power losses

With these changes, each layout had 100 power losses again, and `fsck --data` passed. The simulation catches all 15 seeded defects.

| Layout | Dropped sectors | Confirmed changes | Lost |
|---|--:|--:|--:|
| One server | 20,875 | 8,438 | 0 |
| Pair | 44,508 | 8,290 | 0 |
| Ring | 43,722 | 9,241 | 0 |
