# A replacement made a read-only sandbox writable

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A job whose namespace had the mount as `ro,noexec` could write after the host's `mount --replace`.

**Cause.** The new mount propagated with the host's flags, and the unmount removed the restricted copy.

**Fix.** Before it attaches its mount, the command enters each such namespace and binds the restricted copy over itself. The job then stays on the old daemon, like a container.

**Test.** `tests/regressions/operations/replace_makes_read_only_sandbox_writable.py`.

**Rejected.** Refusing the replacement: every service with `ProtectSystem=strict` has such a copy, so it would always fail. Restricting the new copy afterwards leaves a moment in which the job can write.

**Cost.** The old daemon keeps its host record until those namespaces end, or until it gets SIGTERM.

**Later.** It missed [some namespaces](replace-makes-empty-namespace-writable.md), and [a user of the copy](busy-read-only-sandbox-blocks-replace.md) made the command fail.

**Superseded.** The scan of other namespaces is gone, since a replacement [no longer propagates](replace-propagates-into-sandboxes.md).
