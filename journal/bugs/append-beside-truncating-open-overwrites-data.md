# An append beside a truncating open overwrote data

**Who found it.** Independent testing of the FUSE transports and of daemons without privileges.

**How it showed.** All on one host, without a fault:

- After `: > log` beside an appender, later appends overwrote confirmed records or left a hole. The appender used `RWF_APPEND` or io_uring, or the daemon could not inspect it.
- After a plain `write` beside that open, the kernel kept the size 0, and `copy_file_range` copied nothing.
- For a caller that the daemon cannot inspect, `ftruncate` to the size before that open gave EAGAIN, and an append beside it took 5 s.

**Cause.** With `FUSE_ATOMIC_O_TRUNC`, the OPEN truncates without the inode's lock, and the kernel sets its size to 0 whenever the opener runs again. A WRITE can be
placed before that and end after it, or the reverse. The daemon assumed one order, so the offset of the next append was no possible size, and it ran as a positioned write.

**Fix.** The daemon no longer requests that flag. The kernel then sends an OPEN without `O_TRUNC`, and a SETATTR under the inode's lock, so the special cases for a truncating OPEN are deleted.
That SETATTR has no handle and no time (`fuse_do_setattr`, `update_mtime`), and so equals that of `truncate(path, 0)`. Both now:

- set the [writer's mark](truncated-program-is-started.md) of the handles that their thread has opened, before the truncation;
- set the modification time of an empty file, unless the thread has sent a LOOKUP since its latest OPEN, which proves a `truncate`. The first version always set it, and failed the comparison with tmpfs;
- clear the record of lost mapped stores, which would fail a later `rename` or `link`.

Each truncation also saves the stores retained from an outage first, as only the OPEN did.

**Rejected.** Keeping 0 and the old size possible until the opener's next request. It was not built: an opener may send none, and more possible sizes give more EAGAIN to unknown callers.

**Test.** `tests/regressions/load/append_beside_truncating_open_overwrites_data.py`, `load/truncation_after_truncating_open_gives_eagain.py` and `mount/size_is_stale_after_truncating_open.py`.
Each failed in 3 of 3 runs without the fix.

**Cost.** Overwriting an existing file takes one more request and transaction, and a size refresh if another host has resized it. This was not timed. `truncate(path, 0)` of an empty file
sets its modification time, unlike on tmpfs, if its caller is outside the daemon's PID namespace or its path needs no lookup.

**Limit.** A CREATE that finds an existing file still truncates it without the inode's lock, since the kernel sends no SETATTR after it. If the file is open on this host, the CREATE
[gives ESTALE](append-after-link-overwrites-data.md), and the repetition is an OPEN, unless another host removes and restores the name once more.
