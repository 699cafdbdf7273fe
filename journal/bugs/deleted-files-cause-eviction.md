# Removed files made hosts evict live entries

**Who found it.** The benchmark case `saturated`, which was then changed to avoid it. Independent testing of builds showed it with the temporary files of one job.

**How it showed.** Hosts evicted 59 to 189 of 922 entries, although the files never took over 82% of the pool. In the benchmark, they evicted 443 to 1,233 entries at an age of 0.3 s.

**Cause.** A removed file keeps its blocks for a grace period, and the pressure limit counted them as used. An operation that found the pool full also evicted before it freed the orphans of other hosts.

**Fix.** Hosts publish their [transient space](../cache/transient-space.md), and the limit subtracts it.

**Test.** `use/deleted_files_cause_eviction`, `LruEvictionTest`, and the restored benchmark case, now named `deleting`.

**Cost.** Three more batches for each poll of the free space under pressure.
