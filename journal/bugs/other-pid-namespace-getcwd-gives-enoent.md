# `getcwd` gave ENOENT in a renamed directory outside the daemon's PID namespace

**Who found it.** Independent testing of the [fix for double renames](other-pid-namespace-rename-succeeds-twice.md), which made it reachable after a plain `stat`.

**How it showed.** Another host renamed a directory. A caller entered the new name while other processes created files in the parent. After a `stat` of that name, `getcwd` gave ENOENT.

**Cause.** The probe of the parent's lock queued behind a waiting creation, so the lookup of `chdir` counted as a rename's and got an alias.
`DentryMirror` did not know that alias. The next lookup returned the usual node, and the kernel dropped the entry that the caller had entered.

**Fix.** Such an alias is bound in `DentryMirror` and becomes the directory's preferred node, as after a refused move.

**Test.** `tests/regressions/load/other_pid_namespace_getcwd_gives_enoent.py`, which stops the daemon until both calls sleep.

**Cost.** By reading, as for any replaced node: the periodic repair skips the earlier node, so `getcwd` of a process that was already in it gives the old name until a request repairs that node. That repair drops the alias.
