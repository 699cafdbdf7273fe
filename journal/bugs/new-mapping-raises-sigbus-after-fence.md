# A lost mapping lock was never taken again

**Who found it.** Independent testing of the mount found the case of a fence, and a review of the source that of an expiry.

**How it showed.** After a fence, new mappings raised SIGBUS while an old `O_RDWR` descriptor was open. After another host had broken the mapping lock, every later `msync` gave EIO. The suspected overwrite of that host's stores does not happen: the write-back's transaction checks the lock.

**Cause.** `WritableMapping` kept its `File` with the broken lock until the last RELEASE.

**Fix.** A fault that finds the lock broken discards all pages, and takes the lock through a new `File`.

**Test.** `new_mapping_raises_sigbus_after_fence.py` and `mapping_lock_is_trusted_after_expiry.py` in `tests/regressions/mount/`.
