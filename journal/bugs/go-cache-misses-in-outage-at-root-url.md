# `go-cache` kept `/.miss-on-outage` if that was its whole path

**Who found it.** Independent testing of recent fixes.

**How it showed.** With a pool whose root is the cache tree, a local entry was a miss in an outage.

**Cause.** `Url::parse()` removes the last slash, so the prefix did not match.

**Fix.** The comparison adds that slash.

**Test.** `tests/regressions/operations/go_cache_misses_in_outage_at_root_url.py`.
