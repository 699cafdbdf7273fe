# Committing to several partitions

## Problem

A mount publishes a file under a temporary name, and renames it. Unless both names start with the same key, they hash to different partitions. The rename then changes
both, while the kernel holds the directory's lock. It must be atomic, be decided by one CAS, and wait for no other host.

## The ordered commit

The plan had a new protocol with vote words even for the slow path, because its workers were local to a partition. With [one transaction ID for all partitions](partition-workers.md),
the existing commit needs almost nothing: it is correct on any memory that executes its steps in order, so it can visit the partitions one after another.

Three things changed:

- A helper must find the entries of every partition. Each area has its own descriptor, and a word that names the other partitions. Loading the worker's status in all partitions
  instead would make a helper wait for servers that the transaction never touched.
- All payloads and descriptors are stored in a round of their own, since a helper can commit as soon as the first write intent exists.
- The primary is cleaned in the batch that commits. Keeping it marked until the other partitions were clean took one further round trip. The status word beside it keeps the outcome instead.

The third has a cost: a write intent can remain after another host has seen the new state. `Transaction::sample()` used the old value of such a word, and now resolves it.

Two partitions take four round trips, and *k* take *k* + 2. Creating a directory with a copy in 64 partitions would take 66.

## The voting commit

All segments go out at once, each places its write intents and then swaps a vote word, and the last vote commits. A helper cannot complete a segment that has not arrived,
so it swaps that vote to no. That alone is not lock-free, so only the first two attempts vote.

The plan stored a nonce and each vote word's previous content in the descriptor. Neither is needed: a worker's sequence only grows, so a helper swaps any lower number, and a higher one
means that the cleanup is over. That argument needs one rule. **Only a host that has seen a write intent may write a vote of no.** The first design had the owner force the votes
after a broken connection. If no segment had arrived and the owner then died, its successor would have reused that ID, and found a no that it could overwrite with a yes while a helper rolled back.
The owner now only loads the votes, which are final once the server has closed the connection.

| Rename between two partitions | Batches |
|---|--:|
| Ordered | 4, by construction |
| Voting | 2, the median in `PartitionCommitTest` |
| In one partition | 1 |

A failed vote is dearer than a failed local commit, whose comparisons precede every write intent: the other partition has placed its intents already.
The rollback puts the words that it sees into the cache. Without that, the next attempt would load each by a round trip of its own.

## The cleanup

The cleanup still precedes the return. Three ways to take it off the caller's path were considered, and none is built:

| Option | Obstacle |
|---|---|
| Send it, and read the reply at the worker's next use | The request keeps one of the host's 8 sockets to that server meanwhile |
| A cleaner thread | One more thread and a wake-up. The host's next operation must avoid that worker and that shard |
| The calling thread, after the front end has replied | The front ends must hold the worker across their reply |

## Checks

`specs/partitioned_commit.pml` has local, ordered and voting commits beside each other, and a death at any step: 6.5 million states, and six seeded defects.
Two of those were missed at first, because the model's next transaction loaded both words, and so helped by accident. It now asserts that no write intent is left.

The random seeds catch three defect patches. They missed the fourth, a commit that skips the comparisons in partitions that it only reads: almost every attempt sends some read batch,
which compares everything. A directed test truncates a file by a stale name, with all words cached.

## The directory move word

The plan left this word in partition 0, since no HTTP request needs it. But a mount loads it with every `stat` of a directory, to learn of renames, and ccache calls that twice for each store.
A trace of `poolfs bench --pattern ccache` showed 3.65 batches for that request against 1, and each needed the same server. Every partition now has the word, and a rename of a directory writes all of them.
That rename therefore needs every partition, and takes about 4 requests to each.

## Defects that the seeds did not catch

Two of the four defect patches survived the random seeds: each needs another host's change between two particular accesses.
`PartitionTransactionTest` now pauses one commit over two words at every access, and catches them.

The older patch `r11-abandoned-commit-is-not-resolved` stopped failing `OutagePointTest` in the same period, for [a reason in that test](../bugs/outage-points-share-one-random-length.md).

## The rules in full

The manual had these details at 3dff1cef, and now has a summary.

A [partitioned pool](../../docs/operations/partitions.md) divides every region into one range for each *partition*, so an index determines the server. A name, the inode created under it,
and that inode's first blocks, locks and hazard slots normally share a partition. An inode's *home* is its number modulo the partition count. A host and each of its workers keep one index
and one sequence everywhere, and a worker has an *area* with a descriptor, a reservation and a removal log in each partition. R7 to R9 hold in each partition.

The parts of a batch run in their partitions at once, in no order. Their comparisons show that all words loaded earlier held their values when the batch began (R1).
What the same batch loads takes a further one to validate, unless the word has the transaction ID of a validated one: that transaction was decided earlier.
So a commit that gives an inode a name in another partition writes both slots, and a lookup takes two round trips. A write set in one partition commits as above. Otherwise each partition gets a *segment* of it:

| | voting commit | ordered commit |
|---|---|---|
| used by | the first two attempts | all later ones |
| write intents | on every word, in all partitions at once | one partition after another, once every payload and descriptor is stored |
| the CAS that commits | the last one that sets a segment's *vote word* to yes | the one on the primary |
| a host that meets a write intent | swaps a missing vote to no, and cleans its own partition | finishes the transaction |
| round trips for *k* partitions | 1, and 1 for the cleanup | *k* + 1, and 1 for the cleanup |

A helper can abort a voting commit but not an ordered one, so operations stay lock-free. A write intent can outlive the commit's visibility elsewhere, so no reader uses its old value.

An inode's record, extent nodes and reserved blocks are always in its home. Other blocks can be [elsewhere](../../docs/operations/partitions.md#space), and no extent crosses a partition's end.
A read of such blocks is followed by a comparison of the inode's slot. Each refill shows a worker the usage of that partition, and after a change of 1/64 it loads the usage of all.

Budgets are pool-wide. A host samples two partitions of a large tree at a time, whose candidates compete by age. An operation without space evicts in the partitions that it needs.
