# A detached mount does not hand over its mapping locks

**Who found it.** Independent testing of the [handover of the mapping lock](bug-fault-raises-sigbus-beside-slow-host.md), before its release.

**How it shows.** After `fusermount3 -uz` of a mount on which a process keeps a mapping, another host's fault waits until that process ends. A root daemon is not affected.

**Cause.** `drop_mapped_pages` opens the file through the mount, to which no path leads any more. Only root can make a private mount of the connection.

**Open.** No fix was built. These were considered:

| Option | Objection |
|---|---|
| Invalidate the pages without opening the file | Before Linux 6.16, that does not wait for every WRITE, so stores could arrive after the lock's release and be lost |
| Keep a descriptor while the host has the lock | The RELEASE is asynchronous, so an `umount` right after the last `close` would give EBUSY |

**Test.** `access/detached_mount_never_hands_over`, an expected failure.
