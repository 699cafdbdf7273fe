# A job that could only read removed files with `poolfs prune`

**Who found it.** Independent testing of the mount.

**How it showed.** In a Landlock sandbox without any right to change, `unlink` gave EACCES. `poolfs prune` removed a cache entry all the same, and after `cache create --independent` also a source file.

**Cause.** The changes are ioctls, and their only proof was a `setxattr`, which shows a writable mount. Landlock restricts neither call.

**Fix.** A request that removes files, or makes them evictable, needs a further proof: the caller has tried `unlink` and `rmdir` of a name that contains its token. The name is longer than `NAME_MAX`, and its LOOKUP always succeeds,
since the kernel consults security modules only for a name that exists. The removal then fails with EISCONN, so no inotify watcher gets a name that exceeds its buffer.

| Option | Result |
|---|---|
| Prove the rights in each directory | 1,822 lookups for a chain of 200 directories, where the test allows 1,200 |
| Trust the root that the request's scope names | The library verifies that root only after a directory has moved, so a caller could name any |
| Let the real `unlink` carry a condition that the thread has registered | A lost registration would remove the file unconditionally, and callers of another PID namespace have no thread ID |
| Accept a proof of any ancestor in the kernel's view | Chosen: a Landlock rule covers everything below its directory. `prune` proves its root once, and falls back to each directory if the root refuses |

A first version kept all rights of a token in one slot. A token that was displaced between its two proofs came back with only the second, and gave a false EACCES. Each right now has its own slot, and a missing one makes the caller repeat the proof.

Independent testing broke the next version twice. The kernel checked the real directory's mode, so the owner of a tree with the mode 555 could not set its budget. On an id-mapped mount, the name had an unmapped owner, which gave EOVERFLOW.
The two names are now in a directory of the same kind, which everyone may change, and which has the real directory's owner.

`pin`, `unpin` and the reclamation of space remove no file, and still need only the writable mount.

**Cost.** Seven more requests for each command. A `prune` or `cache create` of version 1.3 fails with EKEYREJECTED on a newer mount.

**Test.** `tests/regressions/mount/prune_bypasses_landlock.py`, `cache_create_refuses_owner_without_write_permission.py` and `prune_on_id_mapped_mount_gives_eoverflow.py`. SELinux and AppArmor were not run. They see the name of the proof, and not that of each removed file.
