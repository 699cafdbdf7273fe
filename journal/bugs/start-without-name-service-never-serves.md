# A server that started before its name resolved never served

**Who found it.** Independent testing of machine changes.

**How it showed.** After one `machine add`, all machines lost power, and the name service returned 2 s after them. Each server logged that it had no replica, and that its current files were outdated. It never exited.

**Cause.** A server looked for its name at its start, and again only when the table changed. It also missed itself if `--machines` had its IP address and the table its host name.

**Fix.** It looks twice a second until the table has its name. Without `--this-machine`, any entry of the table with a local address and the server's port is that name.

Two other fixes were rejected. The name cannot be stored in `POOL.machines`, which version 1.3.0 would discard as corrupt. An exit would keep a removed machine with old files from being added again, since no list names it.

**Test.** `tests/regressions/machines/start_before_own_name_resolves_never_serves.py`.

**Cost.** A machine that waits to be added resolves the names of the table twice a second.
