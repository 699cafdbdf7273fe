# The files of one stalled disk timed out one after the other

Found by an earlier test of stalled disks.

**How it showed.** A call took 4 s in 2 of 6 stalls, although the timeout is 1.6 s.

**Cause.** Each file began its timeout at its own first request.

**Fix.** A timeout of any file of a process ends the roles of all its replicas on that device, if they have a partner. A shared counter of progress was the other option, but a read from the page cache counts as progress, and would have hidden the stall of another file.

**Cost.** A false timeout of one overloaded file now fails over the others on its device too.

**Test.** `tests/regressions/disks/files_of_stalled_disk_time_out_in_turn.py`, which fails without the fix.
