# A call beside other hosts' directory moves gives ESTALE (open, now rarer)

**Who found it.** Repeating the recorded histories at a load of about 150, after the case of a single thread was fixed.

**How it showed.** In 3 of 57 histories, one rename gave ESTALE. An earlier script with six processes never showed it. Nine processes that also call `stat` showed 8 to 15 errors in each of 3 runs of 10 s.

**Cause.** The kernel repeats a call once after it has refused to move a directory's entry. The daemon avoids a second refusal with an alias, but only if it knows that the reply is a move. Traces of the requests showed:

| Case | Fix |
|---|---|
| The repetition met another moved directory | [An alias for each move](open-below-moved-directories-gives-estale.md) |
| Two threads got different parents for one node, and the kernel applied the replies in the other order | A move waits until the other replies have been applied, and reads the pool again. If they still overlap, it gets an alias |
| A thread's request, or the end of a repair, confirmed another thread's refused move | Only the node's pending reply confirms it |
| A rename moved another node of the source than the one that `DentryMirror` had under its name | Both stay unconfirmed |
| A revalidation returned the node after another reply had moved its entry away, and so did not move it back | A reply that overlaps a move, or returns to the previous parent, confirms nothing |
| ELOOP, when a local rename completed between a move's reply and its application | The rename waits for that reply, so that the kernel refuses the move with ESTALE. Former parents count as ancestors until a move is confirmed |

**Failed attempt.** The pending replies were first kept in the `ThreadTable`. The check and the binding were then not atomic, and 9 runs still had 3 errors.

**What remains.** One ESTALE in 24 runs fitted a revalidation that a local rename had overtaken. With that counted as a previous parent too, 36 runs had none, which does not prove the bug gone:
a LOOKUP does not say whether it is a revalidation, nor when the kernel queued it.
Callers outside the daemon's PID namespace have no pending replies, and the wait for a reply ends after 250 polls.

**Test.** `tests/regressions/mount/concurrent_directory_renames_give_estale.py`, an expected failure that usually misses its race, and `CallerStateTest`.

**The checker.** `tests/history/checker.py` first excused three such errors in each history, whatever else had happened, so an ESTALE of the daemon's own making would have passed.
It now also requires a successful rename among the same names that overlaps the call, and that one of the two crosses directories: `__d_unalias` refuses only a change of the parent.
`falsify.py` gives ESTALE to a rename without a concurrent move, to a rename of regular files, and to an `rmdir` beside a move. The checker reports 10 of 10 for each. The earlier rule excused the first.

**Cost.** One more lock of `DentryMirror` for each lookup of a directory and for the request after it. A move can wait for a thread that has just looked the directory up: 2 ms of its CPU time, and at most about 250 ms.
