# Valid calls that fail, and unchecked cases (open)

**Who found it.** A reading of the journal and the documents. None has a script.

| Case | State |
|---|---|
| ENOMEM in an outage | The call must fail anyway. `fuse_dentry_revalidate` keeps the entry, and the mounts below it, only for ENOMEM and EINTR |
| EBUSY from `umount` without root | Not attempted. The detached copy of the mount that avoids it needs `CAP_SYS_ADMIN` |
| Modes of FIFOs and sockets, without `--allow-other` | `fuse_permission` sends no request for an open. Only the mounting user has access, and `--default-permissions` checks them |
| A security module after a presumed lookup | [Landlock misses no check, but SELinux can](../leads/leads-of-other-areas.md#a-security-module-after-a-presumed-lookup). `--presume-lookups=no` avoids it |
