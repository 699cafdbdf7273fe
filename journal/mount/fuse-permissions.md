# Permissions of FIFOs and sockets

## Problem

The library checks permissions, not the kernel. pjdfstest failed 15 of 8,798 checks, all in `open/06.t`:
any user could open a FIFO whatever its mode. Without `default_permissions`, the kernel's `fuse_permission`
asks the daemon only for `access` and `chdir`, and a FIFO or socket gets no OPEN. The only request is the
LOOKUP of its name, which carries no intent.

The first answer was the option `--default-permissions`, on the wrong guess that "LOOKUP cannot refuse,
because `stat` must still work". LOOKUP can tell the two apart: the caller sleeps in its system call, and
`/proc/TID/syscall` shows the number and the flags.

## Options

| Option | Outcome |
|---|---|
| `default_permissions` | Complete. One GETATTR for each check, also for pinned directories: see below |
| The same, with an attribute timeout | Not built. The shortest timeout is a jiffy, in which `fstat` is stale. A pinned directory's mode is fixed, but one timeout also covers its times and link count, and no request announces a `stat(".")` |
| A private node, and so a private pipe, for a caller without permission | Not built. The open succeeds, and a caller with one of the two permissions needs the real pipe |
| LOOKUP reads the caller's system call (chosen) | pjdfstest passes. Costs nothing for other file types, and reads `/proc` only if the caller lacks a permission |

`poolfs bench` on 8 mounts over io_uring, Linux 6.18, three alternating rounds. Latencies are at 20,000
operations/s, and 5,000 on the memory server.

| | `default_permissions` | Operations/s | Publish p50 / p99, µs | Hit p50 / p99, µs |
|---|---|---|---|---|
| Pinned | No | 52,800–59,600 | 307–327 / 1,196–1,245 | 266–286 / 1,392–1,556 |
| | Yes | 37,600–40,700 | 540–606 / 1,474–1,703 | 335–385 / 1,327–1,769 |
| Not pinned | No | 43,400–46,100 | 405–458 / 1,327–1,458 | 299–335 / 1,490–1,638 |
| | Yes | 30,600–33,300 | 696–770 / 1,851–1,966 | 409–446 / 1,720–1,867 |
| Memory server, pinned | No | 6,350–6,630 | 1,687–1,769 / 5,242–5,898 | 1,261–1,343 / 5,111–5,636 |
| | Yes | 3,840–4,280 | 4,259–4,915 / 7,733–10,223 | 2,097–2,392 / 5,570–7,274 |

## What the choice leaves

The check lists the harmless calls and refuses the rest, since a list of the calls that open would miss
io_uring, `open_tree` and 32-bit programs. `O_PATH` is refused too, because such a descriptor can be
reopened through `/proc/self/fd` with no request.

That reopening also works from a descriptor that was rightly granted: a user who may read a FIFO can get
write access. And a system call number does not state its ABI. So the check gives every ordinary program
the right answer, but is no boundary against a hostile one. Only `default_permissions` is, and a build
cache, which has no FIFOs, would pay 25 to 40% of its throughput for it. It stays an option.

## Reversed

Leaving it an option was wrong. Without `default_permissions`, a denied LOOKUP also detaches other users' mounts on Linux 6.1 and 6.12,
and the kernel skips `fs.protected_hardlinks`. `--allow-other` now implies it, at [a third of the throughput](../speed/cost-of-correctness.md), and
the check in `/proc` is deleted. A mount without `--allow-other` has one user, who can open the pool anyway, and keeps the faster path.

## Containers

Root of a user namespace passed the kernel's check and failed the library's, which knew only user 0. And one job with
`umask 022` created subdirectories of a cache in which no other user could publish. Nothing below was timed.

| Option | Outcome |
|---|---|
| Act as user 0 once the kernel has checked | Not built. Another host can change the owner, or replace the name, between that check and the transaction |
| The transaction reads the capability and the ID maps from `/proc` (chosen) | Exact for the inode that it commits against, and reached only by a check that would fail |
| `FUSE_ALLOW_IDMAP` | Not built. By `linux/fuse.h`, only requests that create an inode are then sure to carry a caller, which seemed to leave only the first option. [It did not](id-mapped-mounts.md) |
| A new inode copies the group bits of a shared parent | Not built. It would also widen the explicit 0600 of `mkstemp` |
| `FUSE_DONT_MASK`, and a shared parent cancels the umask's group bits (chosen) | No format change, and explicit modes stay |
