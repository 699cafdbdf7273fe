# A full pool gave INVALID_ARGUMENT

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** 32 concurrent uploads of 18 MiB into a pool of 512 MiB all failed with a status that clients do not retry. Each succeeded alone.

**Cause.** The file system gives EFBIG above half of a tree's budget, but also above half of the lower limit that a nearly full pool sets. gRPC took both as permanent.

**Fix.** After EFBIG, the upload compares its size with half of the budget, or of the pool's capacity. A blob within that gets `RESOURCE_EXHAUSTED`. A successful upload takes no further request.

**Rejected.** `RESOURCE_EXHAUSTED` for every EFBIG: clients would repeat uploads that can never succeed. ENOSPC from the file system: that starts an eviction, which the limit is there to prevent.

**Limit.** Uploads that together exceed the pool could still all fail in their first attempt, until they were [spooled](concurrent-uploads-exceed-pool-and-fail.md). A blob that only exceeds half of a partition gets `RESOURCE_EXHAUSTED` too.

**Test.** `GrpcTest.FullPoolIsResourceExhaustedForABlobWithinTheBudget`.
