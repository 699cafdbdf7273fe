# After an outage, the marks of programs returned late

**Who found it.** Independent testing of the changes to fences.

**How it showed.** After a fence during a network outage, another host could overwrite a running program for about 10 s after the rejoin, instead of one.

**Cause.** The updates of open files restore the marks, and pause for nine times their duration, up to 10 s. That duration included the wait for the server.

**Fix.** A change of the incarnation ends the pause. Ignoring one long duration would not suffice, since an outage can span several updates.

**Test.** `tests/regressions/mount/outage_delays_marks_after_rejoin.py`.

**Cost.** One look at the incarnation every 250 ms of a pause. Not measured.
