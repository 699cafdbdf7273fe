# The GETATTR of a sealed file took a round trip

## Problem

At 1 ms, the second compile with a sealed toolchain took 1.4 s and 263 requests, and the third 1.1 s and 22. A READ makes the kernel
invalidate the file's access time, so the next `stat` sends one GETATTR despite the unlimited timeout.

A sealed file has no `FileNode`, so the mount treated it as a directory, and loaded the directory move word with its attributes. That
word tells whether the kernel's path to a directory is still current. A sealed inode cannot move, and the ancestors of a sealed directory are pinned.
During an outage, `fstat` of an open sealed file therefore failed with EIO, although the host had its attributes.

## Fix

`get_directory_state()` returns no rename version for a sealed inode. If the kernel has dropped the entry of a sealed directory, the repair
loads the version itself, as it does for every other request.

Mounting with `noatime` would not help, since FUSE invalidates the access time on every mount that is not read-only.

| Median µs of the first `fstat` after a read, 2,000 files, server on loopback | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 19255a7 | 60 | 58 | 53 |
| Fixed | 21 | 21 | 20 |

`tests/regressions/mount/sealed_status_waits_for_server.py` pauses the server.
