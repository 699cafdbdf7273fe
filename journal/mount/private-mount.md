# The daemon's descriptors of its own mount

The daemon needs descriptors on its own mount: for the [proxy lock](node-identity.md#flock-on-a-directory) of a directory, and for the cached size and pages of a file.
Root can get one at any time. Any other daemon needed a path, and each case without one had got its own fallback:

| Case | Fallback, now deleted |
|---|---|
| A resized file after a lazy unmount | A search of all processes for a descriptor of the file |
| A directory in an outage | A walk whose lookups were answered without the pool |
| That walk fails | A descriptor that was opened after one second, and locked by a thread that could be waiting for the pool |

One wrong answer remained, in that first second, and five failures. Three of those were an `umount` that the daemon's own descriptor made fail.

## Decision

1. **A private mount.** A daemon that is not root starts a child in new user and mount namespaces, which copies the mount with `open_tree`. The child shares the descriptor table, so it needs no socket.
   The copy keeps the superblock alive. The daemon closes it once its mount table lacks the mount and no handle is open.
2. **A remote host opens each directory before it answers the OPENDIR.** If it cannot, the open fails. Root does so by a file handle, in a private mount that it closes at the unmount.
   An open by handle expires the directory's entry, so a pinned directory is opened by its cached path.
3. **On a mapped pool, root opens a directory only when it needs the proxy lock.** Every other daemon opens it before the reply, and so does root without `CAP_DAC_READ_SEARCH`.
4. **The descriptor is in the main table.** Only the open can wait for the daemon's own reply, so only the open needs a thread with its own table, which passes the descriptor over a socket.
   `flock` is then a plain call, which cannot be queued behind a call that waits for the pool. The lock of an outage is the same lock with a second reason.

## Options for the open

| Option | Outcome |
|---|---|
| Root opens by handle only in the outage, and the handler answers that thread without the pool | The first version. It added nothing to root's OPENDIR, but [needs a free request thread](../bugs/daemon-at-thread-limit-grants-directory-flock.md) |
| Each open finds the path in the pool | Not built. It costs two lookups in the pool and one through the kernel for each component |
| Root copies the mount for each open | 749 to 864 µs at depth 2, against 241 to 250 without the open, and 1,057 to 1,590 against 365 to 392 at depth 6 |
| The walk is answered without the pool | Not built. Each such reply follows an invalidation, which also makes the kernel drop other callers' replies, so their permission checks could use an old mode |
| The hidden directory, as for files | A lookup there would move the directory's only entry, and change `getcwd` |
| One lasting private mount. Root uses a handle, and others the names that the OPENDIR has just verified. The daemon's own OPENDIR does not access the pool | Chosen |

Median time of `open` of a directory in µs, for 600 calls in each of three alternating runs. The server was on loopback, and the machine had a load of 50 to 100 on 32 cores.

| Pool and daemon | Depth 2, 19255a7 | Now | Depth 6, 19255a7 | Now |
|---|---|---|---|---|
| Remote, root | 228, 171, 227 | 357, 313, 266 | 373, 321, 493 | 534, 469, 359 |
| Mapped, root | 42, 45, 49 | 44, 48, 42 | 87, 88, 85 | 96, 84, 83 |
| Remote, not root | 318, 238, 224 | 431, 543, 410 | 368, 386, 358 | 899, 769, 745 |
| Mapped, not root | 41, 41, 41 | 138, 134, 184 | 86, 85, 80 | 235, 246, 224 |

Only the first handle of a directory pays. Root adds no round trip to the server, unless the kernel checks permissions.
A mapped host that is not root pays too, since the directory may lose its name or its read permission before another host asks for it.

## What it costs elsewhere

- **Without user namespaces** the daemon uses the mount itself. An `umount` directly after a `close` can then give EBUSY, and after a lazy unmount a file that another host has resized gives ESTALE.
  With a seccomp filter against them, `detached_mount_refuses_locks` and `detached_mount_refuses_open_by_name` fail in that way, and the three scripts on outages pass.
- **A lazily unmounted mount that has had no open handle** has lost its private mount too, by reading. Nothing tells the daemon that a working directory is still in use, and keeping the copy would keep the daemon for ever.
- **A remote host that is not root fails more opens of a directory that is being moved.** The kernel can give a program a node that [no path leads to](../bugs/unprivileged-daemon-fails-listing-of-moved-directory.md).
  The lock in the pool used to suffice for that open, but it does not in an outage. `unprivileged_daemon_fails_listing_of_moved_directory --remote` now gave ESTALE after 369 moves, and 19255a7 passed it. On a mapped pool it passes.
  Making lookups prefer that node again was rejected, since it [takes the path from programs in the other node](../bugs/claimed-directory-gives-enoent.md). An open after the reply was rejected, since it leaves an interval with two holders.
- Independent testing then found [ESTALE for a removed directory](../bugs/listing-of-removed-directory-gives-estale.md), which is fixed, and [ENOLCK in a bind mount](../bugs/bind-mount-refuses-listing.md), which is not.
- Each open directory uses a descriptor of the daemon. With a hard `RLIMIT_NOFILE` of 1,024, 393 of 1,400 opens gave ENOLCK, and none in 1.2.0.
  The daemon already raised its soft limit, which `open_directories_exceed_soft_descriptor_limit` checks. The hard limit is in docs/reference/limits.md.
- The daemon of a remote pool ends a moment after `umount` returns, when it has noticed the change of its mount table. A paused one keeps the superblock until it resumes.
- A private mount does not follow `remount,rw`, so short calls use the mount itself while it has a path.

## A wrong assumption

The daemon's own descriptor was taken to cause no request but its release, and so had no handle. But if a program is opening a directory by its file handle, the kernel's entry is not connected yet.
The daemon's open by handle then lists the parent to find the name (`reconnect_path`), and that READDIR crashed the daemon. `FileHandleTest.HandleOfADirectorySurvivesEvictionAndAMove/tcp_dev` showed it.

## Tests

In `tests/regressions/access`, these failed before: `cut_off_daemon_grants_flock_of_newly_covered_directory`, `detached_mount_refuses_locks_after_close`, `unmount_after_directory_close_gives_ebusy`,
`unmount_after_close_of_shared_directory_gives_ebusy`, `unprivileged_unmount_waits_for_paused_host` and `unreadable_directory_is_never_handed_over`.
`private_mount_outlives_unmount` checks that the daemon still ends, with and without user namespaces.

## A daemon without root in version 1.3

With `--allow-other` it needs `CAP_DAC_READ_SEARCH`, because it opens other users' files on its own mount to keep the kernel's state current.

Such a daemon opens each directory that a program opens, which takes 0.1 to 0.5 ms more. It keeps its descriptors in a private copy of the mount, for which it needs user namespaces.
If the system denies those, the daemon logs that and uses the mount itself. An unmount directly after a `close` can then give EBUSY.
After a lazy unmount, the copy lasts as long as any file is open. Without the copy, a file that another host has resized then gives ESTALE.
