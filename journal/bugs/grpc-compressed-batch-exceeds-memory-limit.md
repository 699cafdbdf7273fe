# A compressed batch took 16 zstd windows

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** 16 concurrent `BatchUpdateBlobs` calls, each with 16 zstd blobs of 12 MiB, had 124 KiB of requests and took the gateway to 1.5 GiB. The same blobs through `Write` took 267 MiB.

**Cause.** The limit of 3 MiB counted compressed bytes, and a batch stored 16 blobs at a time, each with a window of up to 8 MiB.

**Fix.** A batch whose digests sum to more than 3 MiB stores one blob at a time, so it holds as much as a `Write`. The same load now peaks at 266 MiB.

**Rejected.** Refusing such a batch. A client that fills its batches by compressed size would lose its uploads.

**Test.** `GrpcCacheTest.BatchThatExpandsBeyondTheLimitIsStoredSequentially` checks the order of the blobs, since the sanitizers distort the resident size.
