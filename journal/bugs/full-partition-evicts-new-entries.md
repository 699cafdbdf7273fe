# One full partition made hosts evict entries that were 20 ms old

**Who found it.** Independent testing of the system's limits.

**How it showed.** Files outside the tree filled one of six partitions. Then 42 to 52 of the 300 newest entries were gone, beside 1,430 older ones.

**Cause.** Under pressure, every sample was restricted to the names of a partition that was over 94% full. Their blocks had long avoided it, so evicting them freed nothing there, and the restriction never ended.

**Fix.** The restriction is gone, since placement already avoids such a partition. An operation that does lack space there prefers entries below the [cutoff](../cache/eviction-cutoff.md).

**Test.** `limits/full_partition_makes_hosts_evict_new_entries`, in which 0 of 300 are now gone, and `LruEvictionTest`.

**Cost.** The background eviction no longer levels the partitions. It saves a load of their usage for each sample.
