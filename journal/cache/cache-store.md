# One storage interface below every cache protocol

**Problem.** The HTTP handlers held storage logic: the space check of a large upload, the retries of
directory races, and the hashing that detects a write during a download. The simulator could reach
none of it, because each function took a request of libmicrohttpd, a slot of the admission queue, or
started a thread. A second protocol would have had to copy all of it.

**Options.**

| Option | Outcome |
|---|---|
| More methods of `FileSystem` | It is the public API, and already too large |
| One class with admission, buffering and digests | The simulator runs fibers on one thread, so a `std::future` or a blocking queue would stop it. The library would also depend on OpenSSL, BLAKE3 and protozero. An event loop needs other admission and buffering anyway |
| Two layers | Chosen |

**Result.**

| Layer | Content | Waits for |
|---|---|---|
| `fs/cache_store/` | `CacheStore`, `Upload`, `ObjectReader`, `ObjectPath` | Only the pool. It starts no thread |
| `frontend/cache/` | `AdmissionQueue`, `BufferedUpload`, digests and action results of Bazel | Slots and its writer thread |
| `frontend/http/` | Headers, URLs, users and status codes | Clients |

The store takes paths as validated components, so a protocol without URLs gets the same checks.
`HttpTest.RoundTrips` passes unchanged, so a hit and a small publish take no further round trip.

`tests/simulation/cache_store_test.cc` runs racing uploads and readers under 100 seeds on both
backends, and stops an upload before each of its about 1,400 pool accesses. It fails for each of
three injected defects: a commit that accepts a longer file, one that accepts a removed name, and no sharing.
