# A revoked token stored entries after `revoke` and `prune` had returned

**Who found it.** Independent testing of the connectors.

**How it showed.** A gateway was cut off with two uploads in progress, which both committed after the operator's commands. Without any fault, one `BatchUpdateBlobs` stored 4,014 more blobs.

**Cause.** The last check of the token preceded the queue, the throttle and the wait for the pool.

**Fix.** [Each attempt checks the token, and `token revoke` fails the attempts in flight](../cache/admission-at-the-commit.md). A listener that revokes a token for a command without a host record does the same before it answers.
Each directory that an upload creates is preceded by a check too. That creation writes no guard of the root, so a delayed one can leave an empty directory.

**A new bug.** That second of each answer made eight concurrent commands without a host record fail: each replaced the others' unread answers, and all timed out with tokens still valid. Independent testing of the fix found it.
A command now leaves another's answer for 0.3 s, and its timeout starts again at each answer.

**What remains.** Independent testing saw such an empty directory in 5 of 16 rounds with a paused gateway.

**Test.** `tests/regressions/connectors/concurrent_revocations_without_host_record_fail.py` and `tests/regressions/connectors/revoked_token_stores_after_prune.py`.
