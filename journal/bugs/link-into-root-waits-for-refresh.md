# A link into the mount's root took 2 s

**Who found it.** Independent testing of the mount's fixes. b65b642 does not have it.

**How it showed.** With `--allow-other`, a link of another user's file waited for 2 s after another host's `chmod`.

**Cause.** `may_linkat` checks the file's permissions under the root's lock. The GETATTR started a refresh, whose first lookup of the hidden
directory needs that lock, and so waited for its timeout.

**Fix.** The daemon counts the kernel's lookups of the hidden directory. If there is none, and the link's target is in the root, it sends at
once the reply that it used to send after the timeout.

**Rejected.** A permanent descriptor of the hidden directory keeps the mount alive after `umount`. A periodic lookup can make `umount` fail.

**Test.** `tests/regressions/mount/link_into_root_waits_for_refresh.py`.
