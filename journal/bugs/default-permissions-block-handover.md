# `--default-permissions` blocked the handovers of a daemon that is not root

**Who found it.** Independent testing of the transports.

**How it showed.** After `fchmod(0200)` of a mapped file, another host's fault did not return. Nor did its `flock` of a directory that the first host had open and could no longer read.

**Cause.** A handover opens the file or directory on the daemon's own mount, and with that option the kernel checks the mode.

**Fix.** From Linux 6.16 on, a daemon that cannot open the file only [invalidates its pages](detached-mount-keeps-mapping-lock.md).

**Open** for files on older kernels, and at first for directories, whose handover needs a descriptor. `CAP_DAC_READ_SEARCH` should avoid both. These were considered, and not built:

| Option | Objection |
|---|---|
| Demand the capability, as `--allow-other` does | Mounts that work with version 1.1 would no longer start |
| Ignore the option without the capability | It drops checks that the operator has asked for |
| Report a readable mode to the daemon's own threads | The kernel caches it, and a concurrent check of a program could use it |
| Open the directory at each OPENDIR, while it is readable | Every listing could [make an unmount fail](unmount-after-directory-close-gives-ebusy.md) |
| Open it just before a reply gives the kernel an unreadable mode | Each LOOKUP, GETATTR and SETATTR could then wait for the daemon's own open, and an OPENDIR in flight would be missed |

**Test.** `access/unreadable_file_is_never_handed_over`, and `access/unreadable_directory_is_never_handed_over`.

**Later fix for directories.** With a [private mount](../mount/private-mount.md), the open at each OPENDIR makes no unmount fail, so the daemon does that.
