# `cp` over a served file killed the server

Found by independent testing of memory servers and partitions. `cp` truncates first, and the next load raised SIGBUS. With `--machines`, all replicas of the machine died.

A handler now logs the file, and maps zero pages over the whole pool, which the existing checks treat as an overwrite. Exiting with a message was simpler, but would still stop the
machine's other replicas. Replacing only the faulting page would serve zeros after a partial truncation.

Reading the code for this showed two gaps that a plain overwrite has too. Neither was reproduced, and both are closed. A writing batch whose CAS failed was answered without a check of
the history. And an acknowledgement or an arbiter's reply could give a join's target its ticket without a check of the dirty flag.

Tests: `tests/regressions/servers/server_crashes_when_cp_overwrites_its_file.py`, and `TwoFailuresTest.TruncatedFilesAreReplacedWhileTheirServersRun`.
