# poolfs run: descriptor fails during replacement

**Who found it.** Independent testing of the connectors.

**How it showed.** `read` gave ESTALE during `mount --replace`.

**Cause.** The handle was opened in the old daemon, and its placeholder on the new mount.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_descriptor_fails_during_replacement.py`.
