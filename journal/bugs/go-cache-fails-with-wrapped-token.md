# go-cache fails with wrapped token

**Who found it.** Independent testing of the clients.

**How it showed.** With a token file of two lines, which the listener accepted, `go-cache` stored nothing.

**Cause.** The line break went into the `Authorization` header.

**Fix.** The listener and its clients refuse such a file, and name the remedy.

**Test.** `tests/regressions/connectors/go_cache_fails_with_wrapped_token.py`.
