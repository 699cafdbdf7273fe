# A staged join kept hundreds of MiB of a durable server's memory

**Found by** independent testing of the fix for [the lost pool after a restart](machine-lost-after-restart-loses-pool.md), which had caused it.

**How it showed.** One machine missed 672 MiB of writes, and all machines then restarted. Each of its four replicas buffered its whole catch-up, and the server kept much of that memory.

**Cause.** Every resumption could stage 256 MiB, also beside a sole file, whose partner lacks confirmed changes anyway. A copy that did not fit filled the buffer first. The allocator kept the freed chunks.

**Fix.** The limit beside a sole file is 32 MiB. The primary sends no chunk until it knows that all fit, and otherwise ends the staging at once. A large buffer is returned to the system.

**Test.** `tests/regressions/disks/resumption_buffers_missed_data_in_memory.py`. The server's memory rose from 80 to 938 MiB without the fix, and from 73 to 118 MiB with it.
