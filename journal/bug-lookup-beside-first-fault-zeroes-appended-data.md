# A lookup beside a file's first fault zeroed appended data

**Who found it.** A reading of [an earlier fix](bug-write-back-zeroes-appended-records.md).

**How it showed.** A confirmed record of another host became zeros in the pool, in the script's first round. It holds the fault's READ back in the kernel, with `max_background` set to 0.

**Cause.** The daemon had not seen a READ yet, so it let the reply to a LOOKUP raise the size. `truncate_pagecache` then waited for the locked page, and a local write raised the size again. The READ marked no byte, and the write-back saved the truncation's zeros.

**Fix.** While a file is open for reading, only a refresh or a truncation changes its size. If no path leads to the mount, no refresh is possible, and replies give the size as before.

**Failed attempt.** Discarding such a reply even if it had a new mode made `link` give EPERM for a set-group-ID bit that another host had cleared. The search against tmpfs found that.

**Test.** `tests/regressions/mount/lookup_beside_first_fault_zeroes_appended_data.py`.

**Cost.** Not measured. The first `open` that finds no path to the mount gets ESTALE if the file is open already and has a new size, and the kernel repeats it.

**What remains.** By reading: a lookup of a closed file whose thread does not run between `i_size_write` and `truncate_pagecache`, in `fuse_change_attributes_i`, until the file has been opened, extended and mapped.
Nothing blocks between these two, so no script reaches that. The daemon does not learn when a reply has been applied.
A reply that also has a new mode or owner still gives its size. Replying to every LOOKUP with the kernel's own size would end both. It was not built: `statx` with `AT_STATX_DONT_SYNC` would keep the old size of a closed file for good.
