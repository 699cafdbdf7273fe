# A replacement reset requests for metrics

**Who found it.** Independent testing of the operator's tools.

**How it showed.** 12 to 21 requests got no response in 60 replacements.

**Cause.** The old daemon closed its accepted connections.

**Fix.** It stops accepting, and answers one more request on each connection, like the HTTP listener. An exception in the callback, which ended the daemon, now closes only its connection.

**Test.** `tests/regressions/operations/replace_resets_metrics_requests.py`, and `MetricsEndpointTest.ExceptionFailsOnlyItsRequest`.

**Cost.** An idle connection keeps the old daemon for up to 30 s.
