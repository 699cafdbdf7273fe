# A damaged file overwrote the intact copy

Found by independent testing of replicas.

## Symptom

All servers were killed, and 512 data bytes of the last primary's file were zeroed. That file became the primary again, and its join overwrote the only good copy.

## Cause

A server checked only the first page and the trailer of its file. When two files differ, only a third witness can tell which is right.

## Options

Only the last was built.

| Witness | Verdict |
|---|---|
| The pool's block checksums | They are on member 0, which may be waiting too. They cover neither words nor the base image |
| The operator | `promote --force` would be a guess |
| A second file with a hash for each chunk, renewed in the background | Cheap for writes, but recent chunks are uncovered, and the two files can be copied or restored separately |
| One additive checksum inside the file | Covers every byte at all times, and moves with the file |

## Fix

A replica keeps the sum of a hash of each word and its offset. Each batch, effect and chunk subtracts its words, changes them, and adds them again. The stored sum is
invalid meanwhile, so a kill leaves a matching checksum or none. A server reads its whole file at the start.

Of two files that ended in one log, both have every confirmed change. A verified one now goes before one without a checksum, and the last primary only breaks a tie.
A file with a wrong checksum serves only after `promote --force`. It still counts as complete: as a damaged file, one flipped bit in the only current copy would have let
`promote` select a stale partner. The Spin model has the new order, in a search of its own. The first version compared checksums across terms, so `promote` and
the automatic choice could select different files. Both now compare them only within one term.

The checksum caused one regression, which `FailoverTest.OverwrittenPrimaryYieldsAndCatchesUp` found. A server that was paused inside a batch stored it into a first page that
had been zeroed meanwhile, and then refused that file as "not a poolfs pool". The test for a zero header now ignores the words that a server stores.

Damage remains unnoticed if both servers were killed inside a batch. [Damage to a running server's file](damage-of-running-primary-overwrites-intact-copy.md) needed a further fix.

## Cost

Each written byte is read twice more on each replica, under the replica's mutex. A start reads the whole file, with eight threads, before the server answers.
Both are unmeasured. An only copy with one flipped bit waits for the operator. The checksum uses an unused high-water mark, and a spare byte of the status.

## Tests

`tests/regressions/servers/damaged_primary_overwrites_intact_backup.py`, `ReplicaRaceTest.RestartPrefersTheFileWithAMatchingChecksum`,
`TwoFailuresTest.DamagedOnlyCopyOverwritesNothingWithoutTheOperator` and `ReplicaFileTest`.
