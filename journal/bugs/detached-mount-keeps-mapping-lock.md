# A detached mount does not hand over its mapping locks

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md), before its release.

**How it shows.** After `fusermount3 -uz` of a mount on which a process keeps a mapping, another host's fault waits until that process ends. A root daemon is not affected.

**Cause.** `drop_mapped_pages` opens the file through the mount, to which no path leads any more. Only root can make a private mount of the connection.

**Fix.** From Linux 6.16 on, such a daemon only invalidates the pages, which needs no path. `invalidate_inode_pages2_range` unmaps each page under its lock, and there its write-back ends only with the reply to the WRITE.

**Cost.** That handover writes one page at a time.

**Open before Linux 6.16.** `fuse_writepages_fill` copies a page and ends its write-back before it queues the WRITE. So a store could arrive after the lock's release, and be lost. These were considered, and not built:

| Option | Objection |
|---|---|
| Keep a descriptor while the host has the lock | The RELEASE is asynchronous, so an `umount` right after the last `close` would give EBUSY |
| Wait for the reply to a `FUSE_NOTIFY_RETRIEVE`, as a barrier | It overtakes a WRITE that the kernel has not queued yet |
| Copy the mount into a user namespace | It must precede the unmount, keeps the daemon running, and is often disabled |
| Open the file through `/proc` of the mapping process | That may have closed its descriptor, and `map_files` needs a capability |

**Test.** `access/detached_mount_never_hands_over`. It is expected to fail before Linux 6.16.
