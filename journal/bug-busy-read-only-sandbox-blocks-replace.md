# A program in a read-only sandbox makes a replacement fail

Open. Found by independent testing of the fixes for recovery. A process had its working directory in a sandbox's read-only copy of the mount, and `mount --replace` failed with EBUSY
after `--replace-timeout`. The old daemon keeps serving. Version 1.1 was still waiting after 45 s with a timeout of 5 s.

`is_propagated_mount_in_use()` counts every copy, also one that [is bound over itself](bug-replace-makes-read-only-sandbox-writable.md) afterwards.

Skipping restricted copies there was tried. The command then succeeded, but only after the whole timeout, at which `retire_daemon()` detaches a busy mount. That would also detach
every program that has begun to use the old mount meanwhile, so the change was dropped.

Test, expected to fail: `tests/regressions/operations/busy_read_only_sandbox_blocks_replace.py`.
