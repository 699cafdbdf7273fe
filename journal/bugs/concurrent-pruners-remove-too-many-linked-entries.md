# Concurrent pruners removed too many hard-linked entries

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Three pruners once left 498 entries instead of 500. With eight links in eight directories, four pruners left 97 to 99 of 100, in three of three runs.

**Cause.** One pruner removed a link between another's load of the change time and its conditional unlink. That one took the entry for changed, and evicted a further one.

**Fix.** It repeats the unlink while the change time keeps changing, at most once for each link. A use still shows in the other times.

**Test.** `regressions/operations/concurrent_pruners_remove_too_many_linked_entries`.

**Wrong guess.** With all links in one directory it did not show, since all pruners then remove them in the same order.
