# poolfs run: descriptor fails forever after outage

**Who found it.** Independent testing of the connectors.

**How it showed.** After a `fork` in an outage, open descriptors gave EIO for good.

**Cause.** `fork` reopened each descriptor on the mount, and a failure was final.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_descriptor_fails_forever_after_outage.py`.
