# A cluster with a token and replicas did not start

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `cluster up` did not return, and the servers logged "wrong token".

**Cause.** It polled the replicas with the empty token, and gave the arbiter none.

**Fix.** Both use the `--token-file` of `--server-option`.

**Test.** `tests/regressions/operations/cluster_with_token_and_replicas_never_starts.py`.
