# `image remove --idle 10m` removed an image that a job had opened 2 s earlier

**Who found it.** Independent testing of the mount.

**How it showed.** A job read a file of the image every second. The kernel dropped its unused entries in between, or the daemon was replaced. The removal succeeded at once, and the job got ENOENT.

**Cause.** The idle time delayed only the daemon's own pruning. When the kernel forgot the image by itself, the mount released it within 250 ms.

**Fix.** A mount that releases an image for another reason than its idleness first stores the pool time as the access time of the image's file. A removal waits for its idle time from then.
A plain unmount stores nothing, since no job continues. A replaced mount does.

**Rejected.** Keeping the hold until the idle time has passed. A mount learns `--idle` only at a removal, so it would have to hold every image that it has ever used, and each lost machine would then leave a revoked name.

**Cost.** One commit for each such release. The stored time is that of the release, which may be later than the last use.

**Open.** A hold that has had only a lookup counts as used when the kernel forgets it, so repeated lookups with cache drops delay a removal (`lookups_and_cache_drops_starve_image_removal.py`).

**Test.** `tests/regressions/mount/image_is_removed_before_idle_time.py`, which also passes with `--variant replace`.
