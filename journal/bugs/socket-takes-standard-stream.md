# A socket could take the number of a closed standard stream

Found by independent testing of the core, where a confirmed write of 1 MiB contained a log line. In a program that uses the library with a closed standard stream, a connection to the server got
that number, and the program's output went into it. `ClientSocket::connect_to()` now calls `reserve_standard_streams()`, at three system calls for each connection.

Tests: `tests/regressions/core/closed_standard_error_corrupts_remote_write.py`, and `ReconnectionTest.SocketDoesNotTakeTheNumberOfAClosedStandardStream`.
