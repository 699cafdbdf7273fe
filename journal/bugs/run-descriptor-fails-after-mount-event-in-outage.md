# poolfs run: descriptor fails after mount event in outage

**Who found it.** Independent testing of the clients.

**How it showed.** An unrelated mount during an outage broke open descriptors for good.

**Cause.** The change of the mount table made the process detach, which reopened each descriptor.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_descriptor_fails_after_mount_event_in_outage.py`.
