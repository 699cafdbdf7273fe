# Speed of the library

## Problem

One process published 1.9 times as fast as tmpfs, and the target is 4. The counts in
[roofline-and-missed-targets.md](roofline-and-missed-targets.md) showed that the gap was instructions
and not cache misses.

## First round

`poolfs_library_bench publish --hosts 1 --quick`, best of four runs on an overloaded machine. Each row
includes the rows above it.

| Change | Thousand publishes/s | p50, µs |
|---|---|---|
| Baseline | 82 | 7.1 |
| A mapped host loads a single word without a batch | 82 | 6.0 to 6.6 |
| CAS operations are built in place | 112 | 5.2 |
| Buckets are prefetched, the base root is cached, and `popcnt` is an instruction | 111 | 5.1 |

## Second round

`poolfs_library_bench scaling --hosts 1 --quick`, three rounds in turn on an otherwise idle virtual
machine. Its host disturbed the second round.

| Change | Thousand publishes/s | p50, µs | Own gain in rounds 1 and 3 |
|---|---|---|---|
| After the first round | 106, 85, 103 | 5.6, 6.3, 5.6 | |
| A rename within a directory keeps its listing slot | 121, 100, 122 | 5.1, 5.2, 5.1 | 15%, 18% |
| A commit is executed without building its batch | 132, 85, 137 | 4.4, 7.3, 4.4 | 9%, 13% |
| `memmove` in place of a byte loop | 135, 120, 142 | 4.4, 4.4, 4.3 | 2%, 3% |
| A host remembers its lane | 135, 103, 140 | 4.3, 5.5, 4.3 | None with one host |
| A freed unit tries the current reservation slot first | 138, 102, 147 | 4.2, 6.8, 4.2 | 2%, 5% |
| Unaffected extents are copied in bulk | 137, 91, 142 | 4.4, 6.8, 4.3 | None with small files |
| The next inode's buckets are prefetched one creation ahead | 135, 108, 142 | 4.2, 4.5, 4.4 | None; it saves a remote host a round trip |
| Not kept: `-O3` | 105, 95, 144 | 5.5, 7.2, 4.1 | None |
| Not kept: `-O3` with link-time optimization | 94, 109, 143 | 7.5, 4.6, 4.3 | None |

- **The listing slot.** A rename allocated a slot for the new name and freed the old one: two walks of
  the page tree, two headers and a count. To a listing, reusing the slot looks like a replacement,
  which it already handles.
- **The commit.** A second copy of the protocol for mapped pools would escape the simulator. So one
  function appends the operations to either a vector or an executor that has `push_back`, and inlining
  removes the operations in the second case.
- **The byte loop.** GCC 12 uses `memmove` for `std::ranges::copy` only if both element types are
  equal, and `const std::byte` is not `std::byte`. One hot instruction in a flat profile gave it away.
  It also copied every partial block and every remote read.
- **The lane.** With 256 hosts the lane table has 2 KiB, which each change copied and searched. In
  millions of publishes per second, 256 hosts went from 1.94, 1.89 and 1.98 to 2.02, 1.95 and 1.99,
  while 32 hosts stayed at 2.05, 1.99 and 2.08.
- **Random 4 KiB writes**, one thread, in thousands per second: 298, 246 and 318 before the `memmove`
  change; 430, 268 and 426 before the bulk copy; 345, 424 and 569 after it.

## What remains

Publish and evict run at 3.1 to 3.3 times tmpfs. A sixth of the time is the CAS instructions, 8% is
sorting the list, and no other function has more than 7%. Two larger steps were rejected:

- One transaction for create, write and rename would need a call that no mount can use.
- Plain stores for a worker's private words would save their CASes. But a helper
  writes those words too, and a late plain store breaks R1.
