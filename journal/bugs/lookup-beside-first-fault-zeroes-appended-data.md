# A lookup beside a file's first fault zeroed appended data

**Who found it.** A reading of [an earlier fix](write-back-zeroes-appended-records.md).

**How it showed.** A confirmed record of another host became zeros in the pool, in the script's first round. It holds the fault's READ back in the kernel, with `max_background` set to 0.

**Cause.** The daemon had not seen a READ yet, so it let the reply to a LOOKUP raise the size. `truncate_pagecache` then waited for the locked page, and a local write raised the size again. The READ marked no byte, and the write-back saved the truncation's zeros.

**Fix.** While a file is open for reading, only a refresh or a truncation changes its size. If no path leads to the mount, no refresh is possible, and replies give the size as before.

**Failed attempt.** Discarding such a reply even if it had a new mode made `link` give EPERM for a set-group-ID bit that another host had cleared. The search against tmpfs found that.

**Test.** `tests/regressions/mount/lookup_beside_first_fault_zeroes_appended_data.py`.

**Cost.** Not measured. The first `open` that finds no path to the mount gets ESTALE if the file is open already and has a new size, and the kernel repeats it.

## That fix was incomplete

**Who found it.** A reading of it.

**How it showed.** Two kinds of reply still gave the kernel a size, and each zeroed a confirmed record in the first round of its script.

- One with a new mode or owner.
- One for a closed file. If that file has shrunk and has many cached pages, `truncate_pagecache` runs long enough for its thread to lose the CPU. The file was then extended, opened and mapped before the truncation zeroed its last page.

**Wrong guess.** That no script could reach the second case, since nothing blocks between `i_size_write` and `truncate_pagecache`. The delay can be inside the truncation.

**Fix.** The daemon does not learn when the kernel has applied a LOOKUP's reply. So that reply repeats the size that the kernel has, with all other attributes from the pool. `open` and `stat` give the new size by a refresh, which they needed before too, and which waits for its truncation.

- If the kernel's size is not known exactly, the reply is discarded instead, unless the kernel needs its permissions or link count.
- A permission check that skips the refresh is answered like a LOOKUP.
- A CREATE that would resize a known file gives ESTALE, and the kernel repeats it as a LOOKUP and an OPEN.
- An immutable file always gets its true size. It takes no store, and its reads through the page cache end at the kernel's size.

**Tests.** `lookup_of_new_mode_zeroes_appended_data.py` and `lookup_of_closed_file_zeroes_appended_data.py`, in `tests/regressions/mount/`. No test covers the first three items of the list.

**Cost.** `statx` with `AT_STATX_DONT_SYNC` gives a closed file's old size until a `stat` or `open` on that host. The first `open` of a resized file that finds no path to the mount gets ESTALE, and the kernel repeats it.

## The second fix was incomplete too

**Who found it.** A reading of it. A LOOKUP still gave a size if the kernel's size was not known exactly, and the file had a new mode or owner or several links. The size is unknown after any local extension, until the writing thread's next request.

**How it showed.** A script that extends the file just before the fault zeroed a confirmed record in its first round.

**Wrong guess.** The first version of that script passed without any fix. It let the other host append, like the earlier scripts, but the lookup of a larger size did not wait for the locked page on the test machine's build of Linux 7.3. A smaller size does wait. So the earlier scripts cannot fail on that kernel, and the new ones shorten the file.

**Fix.** Such a reply is now always discarded. The permissions and the link count reach the kernel by a refresh just before it.

- The refresh needs the root's lock if the kernel has evicted the hidden directory. An `unlink` or rename in the root then waits 2 s, once.
- The permission check of `link` no longer skips its refresh if the size is unknown. If that refresh times out, the check gives ESTALE, and the kernel repeats the call.
- A reply whose request was aborted is discarded too.

**Also found: a refresh that is abandoned.** A refresh marks the bytes that its truncation may zero, but only while it waits for its lookup. After SIGKILL or a timeout, the lookup went on without those marks, and a killed `stat` zeroed a record.
The lookup now keeps a token with its size until it has ended, and each READ marks the bytes from the smallest such size on. The first version still failed: it took the larger of the old and the new size, which is wrong for a file that has shrunk.

**Tests.** `lookup_after_local_append_zeroes_appended_data.py` and `stat_of_shortened_file_zeroes_appended_data.py`, in `tests/regressions/mount/`. No test covers the list above.

## A daemon that cannot reach its mount

Without a path to its mount, a daemon can refresh nothing, and so its replies had gone on giving the size. Since it has a private copy of the mount, that needs a daemon without root and without user namespaces, whose mount is detached or covered.

| Option | Outcome |
|---|---|
| Mark the bytes from such a size on as zeroable | Nothing ever shows that the truncation has ended, so each later store of a zero there would give EIO |
| Give no size, and fail `open` and `stat` with ESTALE (chosen) | The manual already says so for an open file. It deletes the two flags that recorded whether a refresh is possible and whether a reply has withheld the size |

**Cost.** On such a mount, a file that another host has resized stays unusable until it is truncated on this host or the kernel evicts its inode.

**Test.** `access/unreachable_mount_resizes_file_by_reply` requires that error. It does not force the loss itself.
