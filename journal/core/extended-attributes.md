# Extended attributes

## The problem

Every `setxattr` gave EOPNOTSUPP, so `cp -a`, `tar --xattrs` and `rsync -X` lost attributes. The risk was the main job:
a daemon that answers GETXATTR once with ENOSYS is never asked again, and one that supports it is asked for `security.capability`.

## Requests

The first guess was one more request for each new file. `FUSE_HANDLE_KILLPRIV_V2` lets the kernel remember the absence of that attribute
in `S_NOSEC`, but every attribute reply clears the flag. The guess was wrong: mutable files are opened with `FOPEN_DIRECT_IO`,
whose write path does not remove privileges. `AttributeRequestTest` counts 0 GETXATTR for two publishes, a touch and a fetch, and 1 for a `truncate`.

| Option for `security.capability` | Result |
|---|---|
| Store it | Each truncation and `chown` takes a round trip more, and each write must remove it. The mount is `nosuid`, so it would never have an effect |
| A mount option that enables attributes | Not needed, since the main job gains no request |
| **Refuse it with EOPNOTSUPP** | Chosen. The reply needs no pool access, and is the one that the kernel gave before. The same holds for ACLs |

That reply precedes `continue_system_call()`. Otherwise the query would consume the deferred error of the LOOKUP, which the SETATTR after it must get.

## Storage

| Option | Result |
|---|---|
| In the inode record | Each write would copy them, and they would move the record to the data heap |
| One record for each attribute | Listing and freeing would need an index, and several transactions |
| **One record for each inode, of at most one block** | Chosen. The limit is like that of ext4. A flag in the inode saves all other files the lookup, also when they are freed |

Exceeding the limit gives E2BIG, where ext4 gives ENOSPC. Here ENOSPC would start a search for space, which evicts cache entries.

## Older programs

Version 1.0 would free an inode and leak this record, so it must refuse the pool. Setting the feature bit at the first `setxattr` would keep more pools
usable by it, but it must not join beside a new host in any case. So the first new host sets the bit. The bit and the checksum are in two words.
Leaving the bit out of the checksum would take one CAS, but version 1.0 would then report a corrupt superblock instead of "upgrade poolfs".
