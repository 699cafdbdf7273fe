# Simultaneous first writes in a directory cost hosts squared

**How it showed.** On a replicated pool, one `PUT` from each of 256 hosts into a new directory took 200 batches for each `PUT`, and 430 to 780 with 512 hosts. A second burst took 5 to 13.

**Cause.** A host that meets a conflict adds its own shard, which rewrites the directory's shard table. Every attempt in flight has read that table. So one host won in each round trip, and the losers soon published priority requests and polled each other's.

**Fix.** From its second conflict on, a host without a shard assumes a burst. Seven of eight then share an existing shard and leave the table alone. The eighth adds its own shard and those of all lower host indices. Each such commit serves about half of the remaining hosts, and a host from index 255 on serves all. The format is unchanged.

The table has the batches for each publication in the simulator, with batches of 0.5 to 1.5 ms. They include about 8 for refills, since that pool is small.

| Hosts | 16 | 64 | 256 | 1,000 |
|---|--:|--:|--:|--:|
| Before | 32 | 84 | 330 | 1,058 |
| One in 2 adds shards | 22 | 28 | 38 | 39 |
| **One in 8 adds shards** | 18 | 26 | 36 | 41 |
| A second burst, after that | 4 | 10 | 9 | 13 |

With 256 real hosts and three server machines on one loaded machine, five bursts took 29 to 44 batches for each `PUT`, and 0.40 to 0.58 s.

| Not built | Why |
|---|---|
| Every loser adds the lower shards | Each would first take up to 256 lines from the bitmap. 1,000 hosts would empty the line heap of a small pool |
| Doubling the table with shards that have no owner | Claiming one rewrites the table again, and without claims two hosts may share a shard for good |
| Adding all 256 shards at once | Three contending hosts would make every `stat` of the directory load 256 lines, and leave no room for a remote host's extra shards |

**Cost.** A host with a high index can add shards for indices that no host has. An unused shard takes 64 bytes, and one load in each `stat` and listing.

**Test.** `tests/simulation/write_burst_test.cc` counts the batches of 128 hosts, and fails without the fix.

## Partitioned pools

Hosts of a partitioned pool get random indices, so two conflicts among a few hosts would have added about 128 shards to a copy. There the table grows at most to the host count divided by the number of copies, or to twice its size.
In the simulator, without any host count, a distributed directory took these batches for each publication:

| Hosts | 64 | 256 | 512 |
|---|--:|--:|--:|
| 2 partitions | 31 | 37 | 44 |
| 8 partitions | 28 | 30 | 37 |
