# A replaced daemon missed a read-only remount

**Who found it.** Independent testing of the operator's tools, as a lead.

**How it showed.** After `mount -i -o remount,ro` and an immediate `mount --replace`, the old daemon accepted a PUT on an open connection.

**Cause.** A daemon looks for a remount in its mount table every 250 ms. The replacement removed the mount from that table first.

**Fix.** The daemon also looks when its successor claims the mount. A later remount already made the replacement fail.

**Test.** `tests/regressions/operations/replaced_daemon_misses_read_only_remount.py`.
