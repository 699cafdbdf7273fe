# A listener that was cut off stayed open after the pool's first token

**Who found it.** Independent testing of the connectors.

**How it showed.** A loopback listener missed the first `token create`. Requests without a token that arrived afterwards got 201 and 200 when its link returned.

**Cause.** The listener took "I have seen no table" for "there is no table", at any age.

**Fix.** The absence of the table needs a confirmation from the last second, like its content. The usual case reads two atomic variables. `GetCapabilities` is exempt: it does not access the pool, and Bazel fails its build if that call fails.
[The decision](../cache/admission-at-the-commit.md#cost) has the cost in availability.

**Test.** `tests/regressions/connectors/listener_stays_open_after_first_token.py`. The fixture of `tests/http` runs most listeners without polls, since it counts accesses to the pool. Those listeners now have `--allow-anonymous`.
