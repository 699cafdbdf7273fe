# Periodic signals kept a call from ever timing out

Found by running the remote tests with random pauses. Each test of a silent partition hung until it was killed after 300 s.

A transfer on a socket with `SO_RCVTIMEO` ends with EINTR after any handled signal, and also after SIGSTOP and SIGCONT. It was repeated with the whole timeout.
So a program that uses the library beside an interval timer, or a daemon that is throttled by signals, never noticed a silent server. The wait for a connection had the same mistake.

After the first EINTR, the wait now continues in `poll`, with a deadline. That begins at the interruption, so one long pause of the host is still not blamed on the server.

Test: `ReconnectionTest.PeriodicSignalsDoNotDisableTheTimeout`.
