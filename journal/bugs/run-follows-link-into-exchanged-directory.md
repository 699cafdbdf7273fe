# poolfs run: follows link into exchanged directory

**Who found it.** Independent testing of the clients.

**How it showed.** Beside `RENAME_EXCHANGE` of two directories, a relative link led to the other directory's file, or to ENOENT.

**Cause.** The daemon put the link's target into the path, and walked the whole path again.

**Fix.** The walk continues at the link's directory, as the kernel's does. A target that leads above that directory falls back, and costs the mount's time.

**Test.** `tests/regressions/connectors/run_follows_link_into_exchanged_directory.py`, `ResolvesOnlyPathsThatStayBelowTheirStart`.
