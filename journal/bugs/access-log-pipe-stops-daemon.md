# The access log's pipe killed a daemon, or kept it from stopping

When the reader of `--access-log -` or of a FIFO exited, the next write raised SIGPIPE. Every socket call had MSG_NOSIGNAL, so no daemon had needed to ignore the signal.
Blocking it in the log's thread alone would leave a closed stderr fatal. So mounts, gateways, servers and arbiters now ignore it.

When the reader stopped reading, the log's destructor waited for ever for a thread in `write`. O_NONBLOCK would also change the stdout of other processes that share the pipe, and a detached thread would outlive the log.
The destructor now waits for 2 s, and then interrupts the thread through `ThreadGroup`. Only a short or interrupted write gives up, so a slow regular file loses nothing.

After a write that fails within a record, the next one starts with a line break, so that only one record is invalid. A stderr that nobody reads still blocks a daemon that logs.
The test is `tests/regressions/cache/access_log_pipe_stops_gateway.py`.
