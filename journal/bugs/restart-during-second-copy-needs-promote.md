# A restart during the addition of a second copy stopped the pool

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A pair had returned to one copy, and later got a second one. The server with the only file restarted before the new one had received a log. Both then waited for good.

**Cause.** An accepted file keeps the ID of its former partner, so that the two can be compared. It still had that ID when it became sole beside a server without a file, and a sole file resumes only beside its partner.

**Fix.** In that step the file forgets its partner. It then equals a pool that never had a second copy, which resumes beside any new file.

**Test.** `tests/regressions/machines/restart_while_adding_second_copy_needs_promote.py`.

**Cost.** None.
