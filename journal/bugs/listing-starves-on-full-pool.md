# A listing never ended on a full pool

**Who found it.** Independent testing of the core and the library.

**How it showed.** Beside two hosts that renamed in a loop, a remote listing of 20,000 entries had not ended after 20 s if the pool had no free record.

**Cause.** Writers [retain removed names](../core/listing-progress.md) for a slow listing only if they have space. Without it the listing restarted without a bound.

**Fix.** From its fifth attempt on, a listing publishes a [priority request for every word](path-query-starves-beside-writers.md), so the writers wait. Each attempt keeps the records that the previous ones found, so it needs to read only the pages and what has changed.

That test cannot return to the small pool: its bound of two restarts is a property of the retention, which needs space. The new one has the same seeds and workload, and a bound of four. It passes without the fix too, since its renames are too few to starve the listing. Only the script fails without it.

**Cost.** Such an attempt delays all changes by up to 0.27 s. A directory whose pages alone take longer than that to read can still restart.

**Test.** `tests/regressions/core/listing_starves_on_full_pool.py`; `SimulatedListingTest.EndsWithoutSpaceForRetainedNames`, which has the pool of 256 records that `RestartsAtMostTwice` had before it was enlarged.
