# Damaged host records

## Problem

A join claimed the first free record, found an invalid reservation, and failed with the record still claimed. The
next join recovered that record first, and failed in the same way. The pool fuzzer counted each such refusal as a
success. The silent case was worse: a flipped mask bit is a valid reservation of a unit that a file owns.

## Detecting a wrong reservation

| option | finds | why not |
|---|---|---|
| Range check, as before | High bits of the index | Misses all 32 mask bits |
| Compare with the bitmap | Units that are free | A unit that a file owns is allocated too, and one damaged bitmap word would condemn several records |
| A checksum in the free record, written on leaving | All damage of a free record | Nothing for a killed host |
| **A code in each word: 1 + value mod 7** | Every single bit | Chosen. The index had three spare bits |

The first design took code 0 for a word of format 1. But nearly all of a worker's 704 slots are empty, and one
flipped mask bit makes an empty word a valid word without a code. So a takeover adds the codes to all words in one
transaction, and a worker with both kinds is damaged. Until its first takeover, a worker of an upgraded pool has
only the range, stamp and bitmap checks.

## Skipping it

A check before the claim races with other joiners. The joiner therefore claims, takes over the workers that are
intact, and leaves again. The record is then free, so no monitor retries its recovery, and no new state is needed.

The relatives were the words that every host reads for all others. One mark that no transaction owns, in any host
word, usage word or ring word, failed every join, `statfs` or listing. Those loads now keep such a mark. A live
record with one flipped state bit looked free, or fenced, and would have had two owners; such values are now
invalid until the operator fences them. A status word that is older than its reservations would repeat stamps.

Not detected: a ring entry that names another valid record, and a wrong count in a usage word, which only `fsck`
finds.

## Result

The fuzzer accepts a refused join only if the superblock, the base image or both free records of its pool were
changed. Of 6,000 seeds on the host and worker words, 91 were refused, all for that reason. None of 1,500 seeds each
on the descriptors, the bitmaps and the table was.
