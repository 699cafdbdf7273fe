# poolfs run: close does not save mapped stores

**Who found it.** Independent testing of the clients.

**How it showed.** Stores through a mapping were lost with the host, although a `close` of the file had succeeded.

**Cause.** The kernel never saw the `close` of a served descriptor.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_close_does_not_save_mapped_stores.py`.
