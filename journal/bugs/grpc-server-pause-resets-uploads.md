# A short pause of a memory server reset gRPC uploads

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** With 512 concurrent uploads of 4 MiB and a pause of 3 s, 5 to 22 failed with `RESOURCE_EXHAUSTED` (RST_STREAM 11), and a few with `INTERNAL` (RST_STREAM 1).

**Cause.** The library's probes of the bandwidth-delay product (BDP) grow the flow control window of each stream to megabytes. Calls that waited for the pool buffered that much, and at its quota of 256 MiB the library cancelled streams.

| Option | Resets | Peak RSS, MiB | MiB/s at 10 ms, with messages of 16 KiB and 1 MiB |
|---|---|---|---|
| Probes, quota of 256 MiB | 17 of 512 | 744 | 60 to 75, and 158 |
| Probes, 4 GiB | 1 of 1,024 | 1,771 | |
| Probes, 8 GiB | 1 of 3,584 | 1,715 | |
| Probes, 32 GiB | 1 of 2,560 | 1,671 | |
| No probes, 256 MiB | 0 of 1,024 | 756 | 6, and 64 |
| No probes, and a lookahead of 1 MiB | | | 6, and 67 |
| No probes, 4 GiB (chosen) | 0 of 2,048 | 748 | |

**Wrong guess.** A larger quota looked sufficient after two rounds, and keeps the throughput. But it doubles the memory, and RST_STREAM 1 remained with each quota. Its cause was not traced; a window that shrinks with data in flight is likely.

**Fix.** No probes. The quota has 4 MiB for each of 1,024 calls, because partly received requests count against it.

**Cost.** With small messages, a connection uploads about 64 KiB in each round trip. The lookahead option does not change that. On loopback, single runs gave 53 and 58 MiB/s against 55 and 69. The listener is meant for a farm's own network, so bounded memory without resets counts more.
[A fixed window](grpc-upload-window-is-64-kib.md) has since removed this cost.

**Test.** `GrpcFixture.UploadsSurviveAPauseOfTheServer`, which failed in 4 of 5 runs without the fix.
