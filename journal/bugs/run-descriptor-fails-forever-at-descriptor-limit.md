# poolfs run: descriptor fails forever at descriptor limit

**Who found it.** Independent testing of the connectors.

**How it showed.** The second `flock` at `RLIMIT_NOFILE` gave EMFILE, as did every later `read`.

**Cause.** Reopening needed two spare descriptors, which were reserved only once.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_descriptor_fails_forever_at_descriptor_limit.py`.
