# `fallocate` succeeded with half of its blocks

**Who found it.** Independent testing of the core.

**How it showed.** Another host truncated the file four times during one call, and then took the freed space. The call returned 0 with 134 of 300 MiB reserved, and writes gave ENOSPC.

**Cause.** [The fourth attempt](fallocate-beside-truncate-reserves-nothing.md) commits without its blocks, and ignored an error in replacing them.

**Fix.** That attempt first checks that the pool has the missing blocks, and otherwise fails without setting the size. If they are taken after that check, the call gives ENOSPC too, although the size has grown. ext4 can do the same.
`fallocate_beside_competitor_sets_size.py` showed that in 1 of 4 runs of 20 s.

**Failed first.** Independent testing reached that case without a competitor for the space: the truncation's blocks still counted as used. The call now repeats the reservation for a second.

**Test.** `fallocate_succeeds_without_reservation.py` and `refused_fallocate_sets_size.py` in `tests/regressions/core/`. The first fails without the fix, and the second without the repetition.

**Attempt at the remainder.** [This patch](fallocate-without-attempt-limit.patch) deletes the limit of attempts, so that the size is never set without the blocks. The call then starves. The longest `fallocate` of 300 MiB in each of three runs of 12 s, at a load average above 100:

| Another host | With the limit | Without |
|---|---|---|
| Truncates the file every 5 ms | 0.63, 0.75, 0.56 s | No call returned until the truncations ended |
| Punches one block every millisecond | 0.81, 0.35, 0.17 s | 0.91, 4.39, 1.75 s |

It was not kept. `fallocate_beside_competitor_sets_size.py` showed its bug in none of three runs of either build.
