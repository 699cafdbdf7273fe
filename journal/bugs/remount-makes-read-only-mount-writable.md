# A remount made a read-only mount writable

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With `read_only` in `/etc/fstab`, `mount -o remount,noexec` cleared `ro`.

**Cause.** mount(8) does not know that option and passes `rw`, and the helper looked only for `ro`.

**Fix.** The helper treats `read_only` as `ro`. It cannot tell `remount,rw` from that, so it says that the mount stays read-only.

**Test.** `tests/regressions/operations/remount_makes_read_only_mount_writable.py`.
