# Leads about submounts and `mount --replace`

| Lead | Class | Outcome |
|---|---|---|
| A rename over an empty directory unmounted a tmpfs below it in 1 of 4 runs | Loss | Fixed: the rename [gives EBUSY](../mount/submounts-keep-their-names.md) if a mount is below its source or on its target. `local_rename_detaches_mount_of_other_namespace` tries both |
| Before Linux 6.14, a removed file's name gives EINTR for 2 s after the move of a directory with a mount below it | Fails | Gone: the code that gave this EINTR is deleted |
| A lookup that is preempted between two mounts of `mount --replace` gives ENOENT | Wrong answer | [Not reproduced](../bugs/replace-propagates-into-sandboxes.md#a-lookup-may-end-in-the-tmpfs) in 325 replacements beside looping lookups. It stays a lead |
| `mount --replace` on an id-mapped mount was never run | Wrong answer | Reproduced, and now [a clear error](../bugs/replace-drops-id-mapping.md) |
| `mount --replace` makes a slave mount private, and gives a shared one a new peer group | Fails | Stays, by reading. Later mounts below the former peers do not propagate to it. `MOVE_MOUNT_SET_GROUP` needs one superblock, and the new daemon has its own |
| A daemon that is killed during the switch leaves an empty tmpfs beneath the mount | Fails | Stays, and was not run. The tmpfs shows only after the pool is unmounted. It is read-only, so no write is lost in it, and `umount` removes it |
