# `prune` removed a directory that its owner could not create again

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** Each later `PUT` of that user got 403.

**Cause.** The parent's group write bit counted for any user.

**Fix.** The owner must be in the parent's group, and a group-writable directory must have that group. A private directory that `PUT` would widen stays too.

**Test.** `regressions/cache/prune_removes_directory_that_owner_cannot_recreate`.

**What did not work.** Requiring the parent's owner would keep every directory of a tree that a group shares.
