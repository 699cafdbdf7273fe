# `prune --min-free` took partition 0's table for the whole pool

An independent test put 4,400 empty files into one plain directory in partition 0 of 8. That partition's table was 60% full, and the pool's 8%.
`prune --min-free 70%` then removed every cache entry, and still reported too few free slots. `statfs` and `top` had the same wrong figure.

Nothing counts the table's entries, so a host samples 256 buckets. I had kept the sample in partition 0, assuming that hashing makes all partitions equal.
That holds only for cache trees. `status` had noticed, and corrected the figure for itself.

| Option | Cost with 64 partitions |
|---|---|
| 256 buckets of each partition | 1 MiB for each `statfs` |
| **256 buckets in total, divided over the partitions** | The same bytes as before, in the servers that the heaps' usage needs anyway. The standard error of the sum is no greater |

The correction in `status` is gone.
