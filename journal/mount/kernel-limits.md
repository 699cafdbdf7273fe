# Which open cases the kernel rules out

25 scripts were first classed as limits of the kernel, each with a one-line argument. This is a second, independent reading of each argument.
18 hold. One more is the kernel's fault by an experiment, although its argument was wrong. [Six do not hold](#arguments-that-do-not-hold), and are open bugs again. Those six only fail or wait.

A script is a limit if every reply and notification that passes it breaks another promise. That a fix is expensive, or was not found, does not count.

## What was read

The whole tree was not available, so the files were read one by one. Their commits are known, but not their release numbers.

| Source | Commit | Age |
|---|---|---|
| `fs/fuse/file.c` | Mainline a23e1966 | It has passthrough and temporary write-back pages, so it is from 6.9 to 6.15 |
| `fuse_direct_IO`, `fuse_do_truncate` | Stable c079916d | It has `read_folio` and `generic_file_splice_read`, so it is from 5.19 to 6.4 |
| `fs/fuse/dir.c` | Mainline b2128290 | It has the epoch of 6.16 and later |
| `fs/fuse/notify.c` | Mainline 03973f7f | Likewise |
| `request_wait_answer`, `fuse_change_attributes`, `__d_unalias`, `retry_estale`, `follow_dotdot`, `generic_copy_file_checks`, `filemap_splice_read`, `flock` | Excerpts of copies and patches | Unknown |

The scripts ran on Linux 7.3, whose source was not available. `setattr_prepare`, `getcwd`, `kiocb_done`, `fuse_iget` and `truncate_pagecache` were not read again.

Two facts recur below.

1. **No call waits for another host.** A daemon can be paused for any time, while its kernel and programs go on. So whatever a kernel answers without a request can be outdated, unless it expires by itself.
2. **The notifications cannot help a paused daemon, and do little for a running one.** `fuse_notify` has POLL, INVAL_INODE, INVAL_ENTRY, STORE, RETRIEVE, DELETE, RESEND, INC_EPOCH, PRUNE, and two for backing files.
   None has a timeout, lowers a size, sets an owner, moves an entry or takes a lock. STORE raises a size.

## Losses

### `mount/store_of_cached_value_is_dropped`

A store into a present page runs at most `fuse_page_mkwrite`, which locks the page and sends no request. The later WRITE has the whole page.
So a program that stores `idle 2` over `idle 0`, and one that stores only the `2`, send equal requests. After another host's `busy 1`, the first needs `idle 2` and the second `busy 2`.
RETRIEVE shows the same bytes for both. By fact 1 the page cannot be dropped before the other host's write returns. The daemon can only report the conflict, which it does with EIO.

### `limits/direct_read_among_many_changed_pages_is_lost`

`fuse_file_mmap` calls `invalidate_inode_pages2` for each handle with `FOPEN_DIRECT_IO`, without a request and whatever `FOPEN_KEEP_CACHE` says. A read that has pinned one of these pages then fills a page outside the cache.
The two branches before that call do not apply: DAX needs virtiofs, and passthrough needs a backing file and refuses other mappings of the inode.
Without `FOPEN_DIRECT_IO`, `fuse_cache_read_iter` would read from the page cache. `FUSE_AUTO_INVAL_DATA` would make that read ask first, but a new modification time then drops the same pinned pages.

**This proves the loss, not its silence.** The script also accepts an error, and the daemon [reports one](../bugs/direct-read-into-mapping-is-lost.md) for the last 64 saved pages. A larger sample would pass this script, and fail one with more pages.
No request shows a pin or its end, so only holding every saved page for good would report every loss.

### `mount/kill_after_lookup_detaches_submount`

If a fatal signal arrives while a request is still `FR_PENDING`, `request_wait_answer` removes it from the queue and sets EINTR. `fuse_rmdir` and `fuse_rename_common` answer EINTR with `fuse_invalidate_entry`,
whose `d_invalidate` detaches the mounts. Neither sets `force`, and no INIT flag does. The daemon never sees the request.

**The first argument overlooked the LOOKUP before it.** A daemon that inspects the caller could end the call there, since it must fail anyway. But `fuse_dentry_revalidate` keeps the entry only at ENOMEM and EINTR, and any other error detaches the mounts too.
So every such `rmdir` and `rename` would give ENOMEM, where POSIX requires ENOTEMPTY or EBUSY, and callers that cannot be traced would keep the loss. It was not built.
With `default_permissions`, the parent's GETATTR in `fuse_permission` could carry the right errno, but a default mount sends none.

The script passes on Linux 7.3, for an unknown reason: b2128290 still has the invalidation.

## Wrong answers

### `mount/paused_daemon_grants_directory_flock`

`fuse_dir_operations` has no `flock`, so the system call uses `locks_lock_file_wait`. `FUSE_FLOCK_LOCKS` affects only `fuse_file_flock`, and `fuse_init_dir` gives every directory the former table.
The daemon can exclude a program only by holding a local lock itself. If it always did, `LOCK_NB` would fail on a free directory. If it does not, fact 1 applies.
A second process could take that lock when the daemon alone is stopped, as in the script, but not when both are.

### `limits/copy_gives_false_end_of_file`

`generic_copy_file_checks` sets the count to 0 if the position has reached `i_size_read`, and tests no timeout. `fuse_direct_IO` returns 0 in the same way. Fact 1 applies.
A size that is too large would make these calls ask, but `fuse_file_llseek` and mappings use the same field.

### `limits/parent_is_stale_after_move`

`follow_dotdot` takes `d_parent`, which changes only when `d_splice_alias` applies a LOOKUP reply. Fact 1 applies.
With `default_permissions`, `fuse_permission` sends a GETATTR first, so `--allow-other` passes this script. That is no general fix: `getcwd` checks no permission, and that option causes the next limit.

### `limits/new_owner_cannot_set_times`

`fuse_do_setattr` calls `setattr_prepare` before its request, and nothing in `fuse_setattr` refreshes the owner before that. It skips the check, by `ATTR_FORCE`, only without `default_permissions`.
Without that option, `fuse_permission` allows everything that sends no request, such as the open of a FIFO and a path through cached entries. A mount for several users cannot accept that.

### `mount/write_back_overrides_modification_time`

A store sends no request, and a WRITE has no time. So a store before the other host's `utimens` and one after it look the same, and need different results.
Only `writeback_cache` makes the kernel keep a time (`trust_local_cmtime` in `fuse_do_setattr`), and with it the kernel ignores the sizes in replies.

### `mount/sendfile_beside_local_append_returns_zeros`

`filemap_splice_read` takes references to the pages, and then reads the size. An append in between drops the page in `fuse_direct_io` before its WRITE, and raises the size afterwards.
The reader then sends the dropped page's padding. It sends no request at that point, and no notification reaches a page outside the cache.
Later kernels call `copy_splice_read` for a handle with `FOPEN_DIRECT_IO`, and have no such race. The script missed it in this check.

### `mount/stat_mixes_two_versions`

**The first argument was wrong.** It said that `stat` takes no inode lock. That explains tmpfs, but not FUSE: `fuse_do_getattr` fills the result from its own copy of the reply (`fuse_fillattr`), in each version that was read.
So on those kernels only the daemon could mix two versions.

**Experiment.** A build logged the change time and size of each reply to GETATTR, STATX and SETATTR while the script ran on Linux 7.3.
The 118,920 replies had 19,377 change times, each with one size. The callers saw two sizes for 6 of 19,375. So this kernel replaces the size, by code that was not available.
No request shows when a caller has taken its result, so a truncation cannot wait for that.

## Calls that fail or wait

### `mount/paused_holder_blocks_page_fault`

A store sends no request, so the pool is the same whether or not the paused host's program has stored. The fault can only wait, fail, or return a byte that may be outdated.

### `mount/mutex_waiter_on_other_host_never_wakes`

This script came later than the other 25. Independent testing found one of two LMDB writers in `futex_wait` after the other host's had exited, in 5 of 5 runs, and in 1.2.0 too.

For a shared mapping, `get_futex_key` builds the key from `get_inode_sequence_number(inode)`, the page index and the offset (read in excerpts of `kernel/futex.c` and of its later version with folios).
Each mount has its own kernel inode, so a `FUTEX_WAKE` searches for a key that the other host's waiter does not have, even on one machine. The script waits until `wchan` shows the waiter in the futex call.
Neither call has a file operation. They cause at most the READ of an absent page, which looks like any fault, so no daemon learns of the wait, the wake-up or their offset.
The key refers to no page, so dropping the page wakes nobody, and by fact 2 no other notification does.

**This proves that a wake-up cannot be forwarded.** A daemon could pass the script by mapping each such file itself, and repeatedly waking every word of it. That was not built:
it is 1,024 calls for each page, and each round would fault and so take the mapping lock from the host that is working.

### `mount/waiting_fault_blocks_open_and_locks`

A reply with a smaller size runs `truncate_pagecache` in `fuse_change_attributes` or `fuse_do_setattr`, which needs the page that the waiting READ has locked. No notification lowers a size, and a lock must make the sizes current.
Ending the READ with an error can raise SIGBUS, and [leaving the reply blocked](../bugs/waiting-fault-blocks-open-and-locks.md) can zero a later store. This covers the shrinking of the script, and not the other waits of that page.

### `mount/lock_outlives_close_during_server_pause`

`fuse_flush` sends the handle and the lock owner, which are the same for the last `close` and for any other. Only the RELEASE has `FUSE_RELEASE_FLOCK_UNLOCK`, and `fuse_file_release` sends it in the background.
A FLUSH that waited for the server would also stop each `execve` of the holder in an outage.

**Checked and excluded:** in a23e1966, a `fuseblk` mount waits for its RELEASE. That needs root and a block device, and later kernels wait only for virtiofs (`auto_submounts`).

### `core/paused_host_blocks_unmapped_program`

After the descriptor's FLUSH, `munmap` runs `fuse_vma_close`, whose WRITEs look like any write-back, and then that background RELEASE. A daemon that is paused before it cannot have told a finished program from one that is half linked.

### `core/paused_host_blocks_write_of_exited_program`

An exit sends only that RELEASE, and `waitpid` does not wait for it. To other hosts, the program of a paused host may still run.

### `limits/open_directory_on_paused_host_blocks_flock`

A directory's `flock` sends no request, so the pool is the same whether or not a program on the paused host holds it.

### `mount/io_uring_write_at_position_gives_espipe`

`fuse_direct_write_iter` gives a synchronous call the address of `ki_pos`, but passes an asynchronous one with `O_DIRECT` to `fuse_direct_IO`, which advances only a local copy. No reply has a position, and `SEEK_SET` sends no request, so the daemon cannot keep one.
The script passes on Linux 7.3.

### `access/write_of_untraceable_process_gives_eagain`

`fuse_write_flags` sends the file's flags, and adds only `O_DSYNC` and `O_SYNC` from the call. So `RWF_APPEND` looks like a write at the cached size.
`fuse_do_truncate`, the cleanup of a failed asynchronous write, looks like an `ftruncate` to that size. Each pair needs opposite results, and only the caller's system call tells them apart.

### `load/other_pid_namespace_write_gives_eagain`

The same, for requests that have no thread ID.

## Arguments that do not hold

| Script | The argument | Why it is no proof |
|---|---|---|
| `mount/directory_flock_hangs_without_free_block` | There is no request to fail | The script also accepts a grant. The wait comes from poolfs's need for a record, and [reserved records or another format](../bugs/directory-flock-hangs-on-full-pool.md) would end it |
| `access/unprivileged_daemon_fails_listing_of_locked_directory` | `__d_unalias` refuses the move | That only starts it. The ESTALE is the daemon's own, [after its wait of 2 s](../bugs/unprivileged-daemon-fails-listing-of-moved-directory.md) |
| `mount/concurrent_directory_renames_give_estale` | `__d_unalias` only tries its locks, and `retry_estale` repeats once | Both are true. But `__d_unalias` runs only for a node that has an entry elsewhere, and the daemon chooses the node. It has [removed six such cases](../bugs/concurrent-directory-renames-give-estale.md) by aliases, and nothing shows that the rest differ |
| `load/other_pid_namespace_open_below_moved_directories_gives_estale` | Likewise | Likewise, and the cause of the remaining failures [is unknown](../bugs/open-below-moved-directories-gives-estale.md) |
| `load/other_pid_namespace_refuses_link_outside_sticky_directory` | The OPEN has neither a name nor a thread ID | It has a node ID, which can differ for each name. That was [rejected for its cost](../bugs/other-pid-namespace-refuses-hard-link.md) |
| `load/other_pid_namespace_setxattr_stalls_after_remote_change` | `fuse_permission` sends the GETATTR of `stat` | It does. But the 2 s are the timeout of the daemon's own refresh, and nothing shows that the reply needs that refresh |

`mount/rename_reports_error_of_two_instants` is an open bug for the same reason. The kernel gives the error without a request, but the second LOOKUP could check the first name again, [at a cost to each publication](../leads/leads-of-names.md#a-renames-error-from-two-instants).

## Cases of the servers that were called unfixable or deferred

These arguments do not depend on the kernel.

| Case | Result |
|---|---|
| A move back to a machine with its retired files | Holds. A restart of that machine has the same files and command line, and must not move anything |
| A rollback of both replicas' block devices | Holds. The servers start from a state that was once true. Only the arbiter could know of later changes, and [a start without its record must succeed](../bugs/restored-replicas-serve-without-notice.md) |
| `servers/cut_off_host_misses_all_replacements` | Fixable by a name service, or by servers that connect to hosts. It stays an open bug |
| `core/paused_writer_holds_reserved_blocks` | It holds that borrowed blocks cannot be taken from a paused mapped host. [A write without a loan](../bugs/reservation-is-lost-with-killed-writer.md) would avoid that, so it stays an open bug |
