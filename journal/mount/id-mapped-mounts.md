# ID-mapped mounts

## Problem

A runtime that gives each container its own range of host IDs needs id-mapped bind mounts, and `mount_setattr` refuses a FUSE file system
that has not set `FUSE_ALLOW_IDMAP` (Linux 6.12). By `fs/fuse/inode.c` and `req.c`, that flag has two consequences:

- It needs `default_permissions`. `--allow-other` implies that already.
- The user and group of every request become -1, on plain mounts too, except in the requests that create an inode. No request names its mount.

poolfs checks permissions in the transaction, since another host can change an owner after the kernel's check.

## Options

| Option | Outcome |
|---|---|
| Trust the kernel, and act as root, as the flag intends | A hole. The kernel checks `fchmod` against its cached owner, without a request, so a former owner can set mode 0777 after another host's `chown` has returned. `TransactionChecksTheCurrentOwner` is that case |
| Commit only if mode and owner equal those that the kernel was told | Not built. The kernel silently drops the attributes of a reply that overlaps a write, so the daemon does not know what it has checked |
| Take the caller's IDs inside its user namespace | Not built. Any user can become root of a new namespace |
| Read the maps of the mounts in the caller's mount namespace (chosen) | Only root can create such a mount, so the identity is one that root has granted. `statmount` shows the maps from Linux 6.15 on |

If a namespace has several identities for the caller, the daemon uses none. Picking one would make the kernel's check the only one for the other.
A cached table is used only while `listmount` returns the same mount IDs, so no answer depends on a timeout.

## Cost

`poolfs bench --duration 3s --sizes small --working-set 16M` on 2 mapped mounts over io_uring, Linux 7.3, three alternating rounds, on 32 cores with a load average above 100:

| | Operations/s | Publish p50, µs | Hit p50, µs |
|---|---|---|---|
| `--allow-other` | 13,354; 14,900; 13,723 | 270–283 | 114–119 |
| With `--allow-idmap` | 9,995; 9,600; 9,343 | 377–406 | 158–168 |

The guess was 5 µs for the seven system calls of a request, and a loss of a few percent. It is 25 to 35%, so the flag is an option.
Without it, the handler is not in the chain. Untried: skipping the LOOKUPs that need no identity.

The tests call `mount_setattr` themselves. No container runtime was run: crun 1.8 refused the test machine's hybrid cgroups.

## Root of a container

The first version treated the user who is mapped to 0 as the pool's superuser, on the wrong guess that the kernel's checks confine it to the map.
They do not for `fchmod` after another host's `chown`, nor for an ioctl. `Caller::is_id_mapped` now sends that user through the capability checks, which translate the file's IDs.

## How the caller is found in version 1.3

`--allow-idmap` costs every user of the mount [25 to 35% of the throughput](id-mapped-mounts.md) of a mapped pool. The kernel then omits the caller from most
requests, so the daemon finds it from the mounts in the caller's mount namespace, and each transaction still checks the permissions.

| Mounts of this daemon in that namespace that map the caller's user | The transaction grants the permissions of |
|---|---|
| All are plain, or all have one map | That user |
| They differ, or there is none | All users. The daemon logs the first case of differing maps |

So a container must not also see a plain mount of the same daemon, which maps every user. Through a descriptor from another namespace, the kernel
checks the user of that mount, and the transaction the user in this table.
