# Uploads that together exceeded the pool failed

**Who found it.** Independent testing of the gRPC listener.

**How it showed.** Twelve clients of three hosts uploaded 16 MiB each to a full pool of 128 MiB, in lockstep. Eight got 413, although each fitted alone.

**Cause.** All uploads held their parts in the pool at once, and files without a name may take only half of a tree.

**Fix.** Such uploads [wait in `$TMPDIR`](../cache/spooled-uploads.md). A host stores one at a time, and repeats a commit that the uploads of other hosts have refused.

**Open.** An upload that can never fit repeats its commit too, evicts entries, and holds the host's mutex for about 3 s (`cache/refused_uploads_delay_and_evict`). Releasing the mutex during the delays was not tried: each host would then always have a commit in progress, which the random delay is meant to avoid.

**Test.** `cache/concurrent_uploads_exceed_pool_and_fail`.

**Cost.** Those uploads are answered one after another.
