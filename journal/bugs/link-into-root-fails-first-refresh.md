# A link into the root fails the first refresh (fixed until the kernel evicts an entry)

**Symptom.** `mount/refresh_fails_beside_other_calls` failed with ESTALE from `lseek`, `setxattr` or `flock`, on two CPUs of a loaded machine.

**Wrong guesses.** It first failed after a change of [the request loop](../mount/device-loop.md), in 3 of 37 runs against 0 of 36. With more runs, that was 6 of 121 against 3 of 90 without the change.
I then suspected a refresh that keeps losing against writes, but its timeout is 60 s.

**Cause.** A trace of `run_refresh` showed the 2 s timeout of `open_node_directory`, for a refresh that began within 40 ms of mounting. The first lookup of the hidden directory needs the root's lock.
`link` holds that lock and waits for the inode's, whose holder waits for the refresh. [The earlier fix](link-into-root-waits-for-refresh.md) covers only the refresh of `link` itself.
`tests/regressions/mount/link_into_root_fails_first_refresh.py` forces this order.

| Option | Result |
|---|---|
| **Look the hidden directory up once, before the mount is ready** | Built. It adds one lookup to the start, and no thread. The first reply to a STATFS waits for it, so an `umount` after that does not find the mount busy. The kernel can evict the entry later |
| Keep a descriptor of it on the private mount | Complete where there is one. But a mapped pool's daemon has no private mount if it is root, and one that is not root may be unable to create it |
| Look it up again after each FORGET | A lookup that no request waits for can make `umount` fail |
| Open it by a file handle | By reading, the kernel reconnects a directory's entry under its parent's lock |
| Repeat the refresh | `link` stays blocked until the request is answered |

`mount/refresh_fails_beside_other_calls` then passed in 40 of 40 runs on two loaded CPUs, which is too few to exclude the earlier rate.

**Still open.** After an eviction of the entry, the same order fails as before: `mount/link_into_root_fails_refresh_after_eviction`.
The two older scripts about such links now evict the entry first, or they would no longer reach the code that they test.
