# One large write evicted a third of a cache while a tenth of the pool was free

**Who found it.** After [another fix](late-racing-upload-stores-a-copy.md), `cache/racing_uploads_evict_half_of_full_pool` still failed 5 of 80 runs with random stalls.

**How it showed.** A trace had one append of 2 MiB with eviction steps of 32 to 1,024 within 5 ms. The free space rose from 43 to over 130 MiB meanwhile.

**Cause.** On a pool with budgets, a refill gives up after four random probes of 8 MiB, and the operation evicts. The freed blocks exceed what a reservation keeps, and return to the bitmap,
so the retry of a large write depends on the probes again. The oldest entries are adjacent, and so is the free space. Each further miss doubled the step.

| Option | Outcome |
|---|---|
| Always scan the bitmap after the first step | Not built. A full pool with small entries would be scanned for each large write |
| Let the cursor point to the returned blocks | Not built. It changes the placement of other allocations, and gives no bound |
| Scan after a failed step if more than 1/32 of the blocks are free | Chosen. In 72 runs with the same stalls, at least 1,407 entries remained, and the script requires 1,275 |

**Cost.** A load of the usage words after a step that did not suffice, and possibly one scan, which ends at the first sufficient blocks. Its effect on throughput was not measured.

**Test.** `EvictionTest.LargeWriteEvictsAtMostOneStepWhileManyBlocksAreFree` failed 15 of 16 runs before, and none of 480 after.
