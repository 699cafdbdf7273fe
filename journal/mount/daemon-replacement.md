# Replacing a daemon, and surviving its crash

## Problem

Stopping a daemon ends its FUSE connection, so each container's bind mount gives ENOTCONN for good. An upgrade or a crash should only delay jobs.
The upgrade is built. **The crash is not.**

## A planned upgrade

| Option | Outcome |
|---|---|
| Hand the connection and all state to a new process | Not built: see below |
| Mount the new daemon on top | Not built. The covered mount can never be unmounted |
| Mount beneath, and detach the old mount at once | Not built. A running program would be on two hosts: `getcwd` fails, a rename from a relative to an absolute path gives EXDEV, and it can wait for its own `fcntl` lock |
| Mount beneath, and unmount the old mount once it is unused (chosen) | No state is transferred, no request pays for it, and it works over both transports |

The pool is coherent between hosts, so the old daemon can simply remain one. A bind mount keeps the superblock alive without making the mount point busy.
Two versions must agree only on one ioctl and one signal. The price is that a container never moves to the new version, and that jobs outside
containers must all pause for an instant.

A mount beneath another cannot be removed again. So the new daemon first waits with `MNT_EXPIRE`, which reports an unused mount without unmounting it.

The wrong guess was that the old daemon needs no change. It corrects the kernel's cached sizes and takes directory locks by system calls on its own mount, to
which no path leads any longer. Keeping a private mount would keep it alive for ever. It now makes one for each call: since Linux 5.15, mounting
with the `fd=` of a running connection returns that superblock.

Through 150 replacements on a mapped pool over io_uring, two programs opened, appended and closed 248,701 times. No call failed, and each file had exactly its appends.

## What a handover would carry

Nodes with their lookup counts and size bounds, the mirror of the kernel's directories, handles (whose IDs are addresses), half-read listings, the page copies of writable mappings,
lock waiters, the descriptors of proxy locks, and the sessions of `poolfs run`. Each lock in the pool would need a transaction that changes its incarnation.
That is most of the front end's private state, in a format that stays stable across the releases that change it. Draining is no simple count either, since requests wait for further requests.

## A crash

A throwaway server with one file and a counter in shared memory showed what the kernel permits (Linux 7.3). A supervisor held `/dev/fuse`, and killed and restarted
the server while one client appended in a loop.

| Transport and recovery | Kills | Appends that succeeded | Applied | Failed |
|---|---|---|---|---|
| `/dev/fuse`, `FUSE_NOTIFY_RESEND` | 300 | 27,072 | 27,181 | 0 |
| The same, with the request's ID stored atomically with its effect | 300 | 18,325 | 18,325 | 0 |
| io_uring, new entries | 1 | 196, and then the client hung | 196 | 0 |
| io_uring, the new server commits the old entries, with those IDs | 100; 100 | 8,121; 7,006 | 8,121; 7,006 | 15; 17, with ECANCELED |

So a delivered io_uring request need not stay stuck. The entries' buffers were shared memory at the same address in both servers. A queue that had no entry for a
while also needed one further request from its CPU, since a registration fetches nothing. But the kernel fails a request that it has assigned to an entry and not yet delivered.
It never runs, yet its job gets an error. Only `/dev/fuse` can therefore merely stall.

The design that remains, for `/dev/fuse`:

1. A supervisor holds the connection, the listeners, the lock on the host's state file and a shared memory file. No other host then recovers the record, with its locks and hazard slots.
2. The next daemon resumes the same incarnation, and resolves its workers' transactions as recovery does.
3. Before a commit, a thread stores the request's ID, its transaction ID and its reply in that file. For a resent request, the worker's status word tells whether to repeat it.
4. Handles and aliases are slots of that file. Other nodes are rebuilt on demand, with unknown sizes and pages.
5. Page copies and half-read listings must be in that file too, or their calls fail.

Step 3 adds stores to each change, and steps 4 and 5 replace most tables of the front end.

## Restrictions and the pool's identity

The first version took its flags from the command line alone, so `systemctl reload` undid a `remount,ro,noexec`. It also accepted any pool.
The flags now come from mountinfo too: `statvfs` does not tell a read-only mount point from a read-only superblock, and only the latter stops HTTP uploads.
The pools are compared by ID, since one pool has many locations.

## Every effect of a replacement

The manual had these details at 3dff1cef, and now has a summary.

```sh
poolfs mount --replace POOL /mnt/pool OPTIONS    # for the unit: systemctl reload poolfs-mount@NAME
```

This starts the installed binary, with new options, in place of a running daemon. No call fails, waits or runs twice. It needs root and Linux 6.5,
a free host record, and a version that [can share the pool](../../docs/operations/maintenance.md#upgrading-a-pool) with the running one. It refuses another pool, a copy and an id-mapped mount point, and fails if the old daemon does not answer.
The new mount keeps the old one's `ro`, `noexec` and `nosymfollow`; [`mount -o remount`](../../docs/guide/installation.md) clears them.

| What uses the old daemon | What happens |
|---|---|
| Paths below the mount point | They lead to the new daemon from one instant on, with another `st_dev` |
| An open file, a running program or a working directory there | That instant comes only when there is none. After `--replace-timeout` (60 s), the command fails and changes nothing |
| A bind mount, such as a container's, or the copy of the mount in another mount namespace, such as a service's or a sandbox's | It delays nothing, and stays on the old daemon with its restrictions, files, locks and mappings. That daemon exits after the last one |
| The HTTP and metrics listeners | The new daemon takes over the sockets. The old one answers one more request on each open connection |

Only the command's own mount namespace gets the new mount. Restart a service that has its own, as with `PrivateTmp=`, to move it to the new daemon. `systemd-udevd` is such a service, so it keeps the old daemon running until it restarts.
A mount namespace that is created during the switch copies both mounts. A sandbox that must not see the pool should therefore repeat `umount` until it fails, or cover the mount point.

Until the old daemon exits, the two daemons are [two hosts](../../docs/guide/mount.md#differences-from-a-local-file-system), and `inotify` watches stay with the old one. A host that always runs some
job outside a container must be drained for an instant, or give each job a bind mount. A daemon that systemd has started for a line of `/etc/fstab` is
replaced by one outside that mount unit.
