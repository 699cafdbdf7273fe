# No scrub read the metadata on the disk

Found by independent testing of the operator's tools.

**How it showed.** `fsck --repair` reported a consistent pool although a page of names was damaged in one image. The later loss of the partner lost those files.

**Cause.** A durable server keeps its metadata in anonymous memory, and the scrub hashed that copy.

**Fix.** The scrub also reads those pages from the drive, and compares each clean one with the memory. A page that differs or is unreadable is logged as a change, so a checkpoint or a replay rewrites it.
The comparison does not take the checkpoint's mutex, which a loaded server releases only for an instant. It skips the pages of the running checkpoint, and repeats a part if one has ended meanwhile.

**Cost.** A pass reads about 2% more from the disk.

**Test.** `tests/regressions/disks/scrub_misses_damaged_metadata_on_disk.py`, which fails without the fix.
