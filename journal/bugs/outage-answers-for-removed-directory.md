# Calls in an outage answered for a removed directory

**Who found it.** Independent testing of load under faults.

**How it showed.** EEXIST, EISDIR, EINVAL or success for a name that did not exist.

**Cause.** A failed lookup confirms a known directory and fails the next request, but these calls send none.

**Fix.** They get ENOMEM, as `mkdir` did: `fuse_dentry_revalidate` takes every other error but EINTR for a removal.

**Test.** `tests/regressions/load/outage_answers_for_removed_directory.py`.

The list of calls was [incomplete](outage-rename-answers-for-removed-directory.md).
