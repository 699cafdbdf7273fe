# Huge pages and first-touch faults

## Problem

Every host maps the whole pool, and its accesses are spread over all of it by hashing. With 4 KiB pages
each process pays a page fault for each page that it touches first, for as long as it runs: a 512 GB pool
has 125 million pages. A mount must still start in under 1 s, so it cannot populate its mapping first.
`MADV_HUGEPAGE` does nothing on `/dev/shm`, because distributions mount it without `huge=`.

## Options

Measured with a throwaway program on `MappedPool`: a 4 GiB file in a default tmpfs, one thread, AMD EPYC
virtual machine, Linux 7.3. Three alternating runs; the cells give their range.

| | 4 KiB pages (`fallocate` only) | 2 MiB pages (`MADV_COLLAPSE`) |
|---|---|---|
| create and allocate | 485 to 1,133 ms/GiB | 292 to 453 ms/GiB (8 threads, also clears) |
| `open_path` | 132 to 248 µs | 65 to 87 µs |
| 32 KiB write, first touch of the file | 15.6 to 18.6 µs | 1.4 to 2.1 µs |
| 32 KiB write, first touch by a new mapping | 12.6 to 17.2 µs | 1.4 to 1.9 µs |
| random word load, new mapping | 4.9 to 7.2 µs | 0.60 to 0.69 µs |
| dependent random word load, all mapped | 591 to 686 ns | 362 to 380 ns |
| commit of 8 random words, all mapped | 1.35 to 1.53 µs | 0.88 to 1.10 µs |
| `MADV_POPULATE_READ` | 176 to 232 ms/GiB | 1.0 to 1.3 ms/GiB |
| `MADV_POPULATE_WRITE` | 308 to 376 ms/GiB | 1.0 to 1.4 ms/GiB |
| page tables of a full mapping | 2,052 KiB/GiB | 3 to 4 KiB/GiB |

1. **Populate in the background.** With small pages, 512 GiB take about 170 s of a core and 1 GiB of page
   tables, in every mount: 48 GiB on a machine with 48 mounts. It removes the faults but not the longer page
   walks. Rejected.
2. **Ask the operator for a tmpfs with `huge=advise`.** It works, and the mapping is aligned and advised for
   it, but the default stays slow.
3. **Collapse the file once, at `mkfs`.** `MADV_COLLAPSE` (Linux 6.1) applies to tmpfs whatever its `huge=`
   option, unless the administrator has set `shmem_enabled` to `deny`. The huge pages live in the page cache,
   so each later 2 MiB-aligned mapping gets them: `ShmemPmdMapped` of a second mapping equalled the file
   size. The kernel refuses an empty range, so one page of each range is allocated first. Chosen.

With huge pages a fault costs about 2 µs for each 2 MiB, which is 0.6 s over a mount's life on 512 GiB. A
populating thread would gain nothing measurable, so there is none.

The wrong guess was that background population would be needed, and that only its pace was open.

## Limits

A copy of a pool file, or a file on a disk, has small pages. On a machine whose memory is too fragmented,
collapsing stops at the first refusal and the rest is allocated as small pages. A DAX device is mapped with the
alignment that sysfs reports, normally 2 MiB; that was not measured.
