# The origin of a file

## The problem

One host with a bad compiler or bad memory can poison a shared cache. The only remedy was to empty it, since the owner and the times
of a file can be changed, and nothing named its host.

## Where to store it

The format had reserved "bytes 48 to 63 where unused". In a regular file only 8 of them are still unused, and time, user and host take 16.

| Option | Result |
|---|---|
| 8 bytes: seconds, and an index into a table of hosts and users | A user's first file on a host takes one more transaction, which can fail on a full pool. With short-lived host names the table only grows |
| In the name record | A birth time belongs to the inode, and `stat` of a descriptor has no name |
| **16 more bytes in the inode record, under a new kind byte** | Chosen. A file of up to 3 extents still takes two cache lines (4 before), and a record holds 7 extents (8 before) |

An older inode keeps its 64 bytes when it is rewritten, so deleting never needs a larger record (R8). The dependent read of a file's content
expects the extents at offset 80, so a remote host's first fetch of a file from version 1.0 takes one more round trip.

The host is a hash of its name, so selecting by name needs no table. To print a name, `poolfs origin` searches the host areas, which keep the name of their latest owner.

## Removal

The first version reused the conditional unlink of `prune`. That spares a file that is open or has been used since the scan,
and a poisoned entry that every build fetches is both. `unlink_inode()` requires only that the name still refers to the scanned inode.
