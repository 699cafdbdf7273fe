# A call ignored the reconnect timeout

Found by independent testing of memory servers and partitions. On a path that dropped packets above 1,400 bytes, a write was blocked after 40 s, with a timeout of 4 s.

Each handshake ended the outage, and the next failure restarted its timer. Resetting a timer at any reply would not help either, since each retry begins with small batches that succeed.

Each connection now adds up the time of consecutive failed requests, until one of at least half the size succeeds. At the timeout, that call fails. The outage is not extended, so
heartbeats and small calls continue.

The first version kept the sum after a call had already failed in an outage, and so failed the next call too. `TimedOutCommitTest` caught that.

Cost: one reading of the clock for each remote batch. Each affected call waits for the whole timeout.

Tests: `tests/regressions/servers/large_packet_loss_blocks_calls_without_timeout.py`, and `RetryTimerTest`.
