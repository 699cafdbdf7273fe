# go-cache exits on interrupt

**Who found it.** Independent testing of the clients.

**How it showed.** Ctrl-C ended `go run` before its program had exited.

**Cause.** The signal also killed `go-cache`, which is fatal for Go.

**Fix.** It ignores SIGINT and SIGQUIT, and ends with its input.

**Test.** `tests/regressions/connectors/go_cache_exits_on_interrupt.py`.
