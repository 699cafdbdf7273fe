# A full disk under a sparse pool hung or killed the server

Found by independent testing of memory servers and partitions. A pool was moved with `cp --sparse=always`. When its disk filled, writes retried without end, or the server died of SIGBUS.

Only `mkfs` allocated the file. Each server and mapped mount now allocates the holes when it acquires the dirty flag, or fails with the missing size. A file system that copies on write
can still run out later. The [truncation guard](server-crashes-when-cp-overwrites-its-file.md) and the [retry timer](large-packet-loss-blocks-calls-without-timeout.md) are meant for that, but no test fills one.

Cost: a sparse pool takes its full size from its first use.

Tests: `tests/regressions/servers/full_disk_under_sparse_file_hangs_or_kills_server.py`.
