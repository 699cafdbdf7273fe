# One slow sample delayed the warning of a full pool

**Who found it.** Running the tests with [descheduled threads](../testing/descheduled-threads.md). The test then got a timeout of 180 s, which a review rejected.

**How it showed.** The warning and the metrics of space came up to 120 s late. The documents say 5 s, or 20 s from a memory server.

**Cause.** The interval was 500 times the duration of the previous sample, to bound the cost on a large pool. A stall of 240 ms gave the maximum.

**Fix.** The interval is constant. A sample reads one word for each worker and heap, and 256 buckets, so its cost never depended on the pool's size.

**Test.** `MountMonitorTest.SlowSampleDoesNotDelayTheNextOne`. `MountMetricsTest` has its earlier timeout again.

**Cost.** A host whose sample takes over 40 ms, as across a slow network, now reads its 200 kB every 20 s too.

**Not built.** The shortest of all durations, and a bound by the pool's size. Both assumed that a sample reads the bitmaps.
