# Batches above the floor

## Problem

The round-trip tests count medians on a new pool. A p99 consists of the other cases. So the daemons of 48 hosts recorded the sequence of batches of each request, at the peak and on a pool that eviction kept full.
[request-pacing.patch](../cache/request-pacing.patch) has that recording.

| Request | Floor | Before | After | What remains above the floor |
|---|---|---|---|---|
| `GET`, miss or cached content | 1 | 1 | 1 | |
| `GET` of content | 2 | 2, or 4 if fragmented | 2, or 3 | The leaves of 4% of the files |
| `PUT` | 2 | 2.48 | 2.19 | 3% refill the reservation, in 2 batches. These are the large objects, and so the p99 |
| LOOKUP, under the shared lock | 1 | 1, or 4 if fragmented | 1 | |
| CREATE, under the exclusive lock | 1 | 1.48, on one machine | 1.14 | 5% guess a table slot that is in use. That share is the table's load |
| RENAME, under the exclusive lock | 1 | 1.30, and 4% wait for a data member | 1.27 | The same guess, and a lookup for the 15% that replace a file |
| WRITE; OPEN; touch | 1 each | | 1.15; 1.05; 1.08 | Refills; leaves; racing touches |

A WRITE's batch is two round trips, to the data members and then to member 0. The mix has a floor of 1.2 batches with member 0 per operation over HTTP, and of 2.4 through the mount.
It takes 1.26 and 2.75. Eviction, reclamation, heartbeats and the clock add 0.35.

## The metadata cache dropped words in constant use

9% of the `PUT`s fetched a listing page that the host had just written. A set of the cache replaced its entry with the oldest log position, and a use renews that position only after half of the log.
So the words of bucket scans, which are used once, displaced those of the pages. With a least-recently-used order in each set, 2% do, and a `PUT` fell from 2.48 to 2.25 batches.
That run also had larger reservations, which hardly changed the share of refills, and were dropped.

## A fragmented file's inode was on a data member

Eviction fragments the free space, and 3 to 4% of the files had more extents than fit a record of 192 bytes. Their inode took a data block.
A first lookup then needed four batches and 19 ms under the directory's lock, and a rename 15 ms instead of 4.

| Option | Verdict |
|---|---|
| Remove the two redundant batches of that lookup | It would still wait for a data member, and so would the rename |
| An extent fanout of 8 in striped pools | `fallocate` would need half as many spare blocks as it reserves, and large files would have twice the height |
| Split the root at any write | Small leaves can grow into blocks, which the spare blocks of a reserved range do not cover |
| **Split it when the file becomes immutable** | Chosen. No write follows, that commit rewrites the inode anyway, and the format already allows such a tree |

Every lookup is now one batch, and no rename needs a data member. Such a `GET` fell from 4 batches to 3, and such a `PUT` no longer writes to a data member in its commit.
The reclaimer freed each file with a tree in a transaction of its own, so it now groups the small trees, and fetches their leaves in one batch. A mapped pool has neither the cache nor the split.
