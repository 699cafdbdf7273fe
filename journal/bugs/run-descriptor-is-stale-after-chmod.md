# poolfs run: descriptor is stale after chmod

**Who found it.** Independent testing of the clients.

**How it showed.** After a `chmod`, a descriptor missed the writes of its own host.

**Cause.** It was reopened as an alias node, which had a page cache of its own.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_descriptor_is_stale_after_chmod.py`.
