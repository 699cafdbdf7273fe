# Overlay table

## Problem

Three million names a day enter and leave the table. It must not degrade under churn, a miss must be
correct without locks, and a hot directory must not make a hot word.

## Options

Simulated buckets read per miss after 20 turnovers, from the probes behind the starting design:

| load | 70% | 80% | 90% | 95% |
|---|---|---|---|---|
| one choice, 7 slots | 1.68 | 2.31 | 3.52 | 4.72 |
| one choice, 15 slots | 1.43 | 2.07 | 3.48 | 5.15 |
| two choices, 7 slots | 2.03 | 2.31 | 3.45 | 4.84 |
| two choices, 15 slots (chosen) | 2.00 | 2.00 | 2.71 | 4.58 |

Linear probing needs 50 slots per miss at 90% before any tombstones. Cuckoo hashing moves entries, so a
scan could miss a key that is present. The two choices are loaded together, so they cost one memory
latency or one round trip.

## Bucket size, as built

`poolfs_library_bench table --quick` after 20 turnovers, in three rounds, of which the first was
disturbed. The variant differs only in `kWordsPerBucket`, which is 8 in place of 16.

| | 15 slots (chosen) | 7 slots |
|---|---|---|
| Buckets per hit and miss at 90% load | 2.10 and 2.76 | 2.64 and 3.46 |
| Hit at 30%, ns | 1175, 904, 806 | 1501, 763, 736 |
| Miss at 30%, ns | 656, 632, 624 | 1077, 547, 525 |
| Hit at 90%, ns | 1790, 1036, 937 | 1483, 997, 945 |
| Miss at 90%, ns | 1045, 695, 698 | 928, 660, 635 |

Small buckets read half the bytes, and are up to 16% faster on a mapped pool, which I had not expected
at 90%. But they overflow twice as often on a miss and six times as often on a hit. An overflow costs a
remote host a round trip, which is worth thousands of those 100 ns.

## Decisions

- **The default table is at most 85% full when the records run out,** which keeps a miss at two buckets.
- **Triangular overflow steps from the home bucket.** A bucket and a probe position then identify the
  home, so a removal can tell from the slot values alone whether to clear the guard's bit.
- **Slot hints on both backends.** Entries never move, so a host remembers the slot of a recent key and
  loads one word in place of 32. A hint is checked like any other match.
- **Absence hints only where a round trip follows anyway.** For a plain remote miss, validating a hint
  and scanning both take one round trip, and only the scan is never stale. So hints serve commits and
  base directories only.
- **A miss adds its guard to the read set.** One miss is correct by itself. A lookup that misses in the
  overlay, falls through to the base image and then loads an inode needs both facts at one instant.
- **Locks are table entries with a permanent reclaim bit.** The alternative, looking for a lock entry
  whenever an inode is freed, costs every reclaimed file a table miss, and never frees a dead host's lock
  on a base inode.
