# Dependent reads

## Problem

A first lookup took 4 round trips: the name's buckets, its record, the inode's buckets, its record. The times took a fifth.
Nearly every hit of a build farm is a first lookup on its host.

## What the server may do

| Option | Verdict |
|---|---|
| A lookup operation | The server would know the table, and a fabric has no such operation |
| A small program with registers and branches | Needs a verifier, and nothing here needs a loop |
| One operation: offset = base + bits of an earlier output × scale, for the first of up to 16 candidates that matches (chosen) | Pointer chasing, as in PRISM. The length can depend on the output too, so a small file costs no large read |

A backend may skip any dependent read. Its results only fill the snapshot and the hints, and the operation's code runs as before. So
a wrong guess, a fingerprint collision or a striped member costs a round trip, and needs no code of its own.

## From the name to the inode

The inode's buckets are a hash of its number, which the server must not compute.

| Option | Verdict |
|---|---|
| The inode's slot in the name record | The header grows to 48 bytes. Names of 145 to 152 bytes then need a data block, and the upgrade of a full pool refuses more often |
| In the inode's line | All four words are in use |
| In the last 4 bytes of the name's 192-byte unit, outside the record (chosen) | No record changes, and nothing has to be upgraded or checked. A long or upgraded name takes a second round trip |

[An earlier entry](../speed/remote-round-trips.md) rejected this hint because the slot would still take a round trip. That was right only
without dependent reads.

## Results

Medians of `RoundTripTest`. Each change affects only its own rows.

| Operation | Before | After | Change |
|---|---|---|---|
| First lookup | 4 | 1 | The chain to the inode and its line |
| Touch after it | 2 | 1 | The same |
| First `read_file` of 30 kB | | 1 | The chain continues to the first four extents |
| Unlink of a path | 6 | 2 | The chain also loads the listing page and the reclaim word |
| Open and read of an immutable file | 2 | 1 | The hazard store travels with the reads |
| Close | 1 | 0 | The slot's next user overwrites it, or the heartbeat clears it |

I had planned a separate mechanism that replays the read set in one batch after a conflict. It was not needed: a slot whose record
has no hint now takes the same chain, so `stat` and `open` of a file that changes every 100 µs end at their second attempt.

## A publish takes 5, not 4

The create and the rename each take 2, and the write 1. An insertion must expect the guard and a free slot of its buckets, and
the host cannot know them before the name. I had designed a way to answer the LOOKUP of an `O_EXCL` create without asking, before I saw
that the CREATE would then load the buckets itself. What remains is a CAS whose expected word, and a descriptor whose entries, come from
earlier results. That puts speculation into the commit protocol, where a skipped or wrong step is no longer harmless. It was not built.
