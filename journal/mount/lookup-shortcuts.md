# One round trip under a directory's lock

## Problem

On 48 machines, a remote mount's p99 at the peak was 1 s, and its closed loop 29,000 operations/s. The kernel holds a directory's lock across
LOOKUP and CREATE, and across two LOOKUPs and RENAME. That was five round trips of 4 to 5 ms for each publish, in one of four directories.

## Options

| Option | Verdict |
|---|---|
| Load the names before the lock, at the call's first request | That was the [path prefetch](path-prefetch.md), which was not exact. A pinned path has no such request either |
| Let the kernel cache a created name for a moment | `stat` would miss another host's removal |
| Always answer "absent" to an open | A plain open sends no further request |
| Presume the target absent, rename with `RENAME_NOREPLACE`, and repeat the call if it exists | Exact, but four round trips for each race on a name. Not built |
| Presume only where the caller's kernel stack shows the call, and let the CREATE or RENAME decide (chosen) | NFS does the same for an exclusive create, with the lookup flags that FUSE does not pass on |

The stack must lead from FUSE to `do_sys_openat2` or the rename through known functions alone, which excludes overlayfs and the walk of a path.
The names are those of Linux 6.1, 6.12 and 7.3, with some that a compiler can inline. An unknown one turns the shortcut off.

A thread's record does link the requests of a rename, but only to restrict: it lets a target be inspected, and makes a RENAME conditional.
A record from an earlier call costs one ESTALE, which the kernel retries.

## What could go wrong

| Between the presumed answer and the CREATE or RENAME | Rule |
|---|---|
| "Absent" drops an entry of the kernel, with the mounts on it | Only if the stack shows that it has none |
| So does a confirmation with another node | Only for a name without any LOOKUP since its CREATE |
| The confirmation carries an old size or owner | A notification makes the kernel ignore its attributes |
| The source is gone, and the kernel sees one inode twice and returns 0 | The node must have had one lookup |
| The stack does not tell the source from the target | The names do, so they must differ |
| `RENAME_EXCHANGE` needs its target, and a trailing slash a directory | Plain renames only |
| The source is gone or has become a directory, and the kernel returns EISDIR | No shortcut if it knows a directory with the target's name. A LOOKUP that finds one gives ESTALE |
| The kernel moves the wrong entry, or after ENOENT drops that of the target | The transaction gives ESTALE unless the source is the presumed inode |
| The target is a second link of the source, or has an inotify watch | ESTALE if the kernel knows the replaced inode |
| The repetition presumes the same | The first LOOKUP has taken the created name |
| Landlock forbids replacing the target | "Absent" only in the source's directory, where removing the source needs the same right |
| An existing name gives EACCES instead of EEXIST, or a sticky directory checks an old owner | No shortcut with `no_new_privs`. With `--allow-other`, a pin must prove the permission |
| A read-only bind mount gives EROFS instead of EEXIST | Only opens for writing, for which EROFS holds too |

`LookupShortcutTest` forces these. Of 16 checks removed one at a time, it noticed all but that of equal names, which only a record from an earlier call needs.
I first meant to leave the RENAME unconditional, since every presumption equals a race that the daemon already handles.
But a rare race would have become a certain result, such as a missing inotify event.

## Errors of the kernel

If the kernel refuses a call itself, it sends no further request, so the daemon cannot correct a presumed answer. In Linux 6.12, `lookup_open` computes `create_error`
from the mount and the security modules, `fuse_atomic_open` sends the same LOOKUP from the same stack either way, and "absent" then returns that error.
`do_renameat2` calls `security_path_rename` and `vfs_rename` after both lookups. So the order of errors cannot equal that of a local file system.
POSIX permits any error that applies, which leaves the question whether each is true of the call:

| Presumed | The truth | The kernel's error | Does it apply? |
|---|---|---|---|
| The new name is absent | It exists | EROFS | Yes: the open is for writing |
| | | A security module's | Yes: it forbids the creation |
| The source is the created file | It is gone, or another file | EBUSY for a mount on the target; EACCES or EPERM for the target's directory | Yes, whatever the source is |
| | It is gone, or a directory | EISDIR for a sealed target | **No.** The daemon now remembers the names of sealed directories, as it did those of mutable ones |
| | It has another owner | EOVERFLOW on an id-mapped mount | **No.** Such a daemon presumes nothing |
| | It is gone | A security module's | Yes: it forbids renaming a file there |
| | It has another type or owner | A security module's | **Open**, if the policy permits the replacement but not the created file. `/proc` shows neither a policy nor a Landlock domain. `no_new_privs` excludes unprivileged domains, and `--presume-lookups=no` all |

| Option | Verdict |
|---|---|
| Presume only while most CREATEs take 0.4 ms or more | The first version. Which error a call got depended on the load |
| Delete the shortcuts | Built, and passed the tests: `no-lookup-shortcuts.patch`, against 44d534bb. A publish then holds the directory's lock for five round trips again |
| Always presume | Halves the publishes over loopback; see below |
| Decide when mounting, by the server's address or an option (chosen) | Each mount has one behaviour |

## Cost and gain

Three alternating runs of 3 s with 3 kB objects in four pinned directories, over io_uring, on a machine with a load of 270 on 32 cores.

| Operations/s, and the daemon's CPU time for each | No shortcut | Always | Only if slow |
|---|---|---|---|
| Publishes, one client, loopback | 1,620–2,990; 170–240 µs | 750–1,190; 500–770 µs | 1,480–2,960; 180–320 µs |
| Publishes, 32 clients, 3 ms added | 147–154; 1.5–1.7 ms | 263–294; 1.5–1.7 ms | |
| 20% publishes, 50% hits, 32 clients, 3 ms added | 516–567; 520–610 µs | | 705–742; 510–640 µs |

I expected an inspection to be cheaper than a loopback round trip, since `/proc/TID/syscall`, `stack` and `status` take 8, 16 and 17 µs.
But it runs on [another thread](caller-inspection.md), and context switches were a third of the profile. So two heuristics skip it, which is always safe:

- By default, nothing is presumed for a server on a loopback address.
- A LOOKUP is inspected only if its name contains `tmp`, has just been created, or is the target of such a file. Hits and misses pay a hash and two locks.

## Not removed

| Round trip | Reason |
|---|---|
| The LOOKUP of `O_CREAT` without `O_EXCL` | After "absent" the kernel skips its checks of an existing file, and on a read-only mount it fails an open that must succeed |
| The target's LOOKUP in another directory, or of a cached entry (two if that is outdated) | Landlock, and the first rule |
| The LOOKUP of an uncached name, which holds the lock shared between two changes | A miss has no other request |
| A hit's LOOKUP, OPEN and SETATTR | Nothing proves that an OPEN belongs to a LOOKUP, and the touch is a call of its own |
| READ | With 50 ms added, the reads of a first fetch took no round trip up to 900 kB, 1.1 to 2.2 round-trip times for 1.5 MB and 2.2 to 2.4 for 4 MB. A second fetch took none |

## Conditions in version 1.3

With a memory server, most requests take a [round trip](../../docs/operations/memory-server.md#round-trips). The kernel locks a directory for a whole create or
rename, so the daemon answers these lookups itself, and the change that follows checks their names:

| Lookup | Condition |
|---|---|
| The name of an `O_EXCL` create | It contains `tmp`, and is opened for writing |
| The source of a rename without flags | This host has created the file, and has not used its name since |
| The target of that rename | It is in the same directory, and the kernel has no entry for it |

That is the default unless the server's address is loopback; `--presume-lookups` overrides it. It needs a daemon that runs as root without `--allow-idmap`,
and a 64-bit caller without `no_new_privs`. With `--allow-other`, the directory must be pinned, and its mode must let the caller remove any file.

If two errors apply to such a call, it gets the kernel's, as POSIX permits: that of a read-only bind mount, a mount point, a security module or the target's
directory precedes EEXIST and ENOENT. A security module checks the file that this host has created, even if another host has replaced it.
It does not check the removal of a target that was presumed absent.
