# Fuzzing damaged pools

## Problem

A damaged pool must give EIO or a refusal, never a crash or an endless loop. Every reference in the pool
is an index that a stray write can change, and a retry loop that waits for a consistent state never ends
if the state is permanently inconsistent.

## Method

| option | verdict |
|---|---|
| libFuzzer on each decoder | Not built. The decoders are a few comparisons each. The risk is in the code that follows a reference that decodes well, which only a whole pool reaches. |
| Uniformly random bytes in a pool | Not built. Most of a pool is zero, file content or unused descriptors. |
| One region at a time, aimed at the bytes that hold a structure | Chosen. |

Each seed damages a 3 MiB pool that has every kind of structure, in one to four spots. It then runs
`fsck`, joins, reads everything, changes 40 paths, removes everything and reclaims. A quarter of the seeds
use the code for remote hosts, with its hints. Each seed is a forked child with a limit on processor time,
so a crash or a loop names its seed and the run continues.

"No crash" is a weak oracle, so there is a second one: **if `fsck` accepts the damaged pool, nothing may
return EIO afterwards, and `fsck` must still pass at the end.** This tests that `fsck` is complete.

## Results

The guess was a dozen crashes and loops in the first hundred seeds. The first 86,000 damaged pools, and
3,000 more under AddressSanitizer and UndefinedBehaviorSanitizer, gave none. The library already has to
survive garbage on every read: under R3 it copies from memory that may have been freed and reused, so the
bounds checks exist for healthy pools too.

The second oracle found one defect, in 15 of those seeds. A lane's version word has 64 bits, but a birth
stores 56. A version with a high bit set passed `fsck`, and every entry created afterwards seemed to be
born after the cut, so it was missing from listings without any error. A version of 2⁵⁵ or more now gives
EIO. With that, 30,000 seeds and 7,000 more under the sanitizers found nothing.

So few findings made the fuzzer itself suspect. Three defects were seeded, one at a time:

| defect | found by |
|---|---|
| No bounds check on a record reference | seed 8 of the table region: EFAULT reached the caller |
| No EIO for a mark that no transaction owns | seed 0 of the word lines: processor time limit |
| `fsck` ignores that hosts have committed meanwhile | the test of `fsck` under load, in 22 ms: false leaks |

A seed first took 250 ms, nearly all of it the delay between two passes of `fsck`: the sample pool has a
transaction in flight, and finishing it counts as a write. With an injected clock a seed takes 11 ms.

## Running it longer

```sh
POOLFS_FUZZ_SEED_COUNT=10000 build/sanitizers/tests/damage/damage_test --gtest_filter='*Fuzz*'
```

`POOLFS_FUZZ_FIRST_SEED` with a count of 1 replays one seed, and logs its errors.
