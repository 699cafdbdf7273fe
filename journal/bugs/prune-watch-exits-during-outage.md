# `prune --watch` exited during an outage

**Who found it.** Independent testing of the clients.

**How it showed.** It exited with 1 once the mount gave EIO.

**Cause.** Every failed pass ended the command.

**Fix.** After EIO it warns, and goes on.

**Test.** `regressions/cache/prune_watch_exits_during_outage`.
