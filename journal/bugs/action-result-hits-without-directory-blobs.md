# An action result hit without the blobs of its root digests

**Who found it.** Independent testing of the connectors.

**How it showed.** A result with a Tree and a `root_directory_digest` hit although `prune` had removed its Directory messages. So did one with a Tree for one output directory, and a missing file in another.

**Cause.** The check assumed that a client uses one format, and ignored all root digests if any Tree existed.

**Fix.** It follows both. A result with both digests costs a read for each Directory message. Taking their digests from the Tree would save those reads, but would trust the Tree to match the root digest.

**Test.** `tests/regressions/connectors/action_result_hits_without_directory_blobs.py`.
