# A flapping machine made the pool unmountable

Found by independent testing of memory servers and partitions. After 66 restarts of one data machine, with no traffic to it, every mount failed with "member 2 is an older copy".

Each takeover and each handover used one of the history's 124 words. The run that member 0's high-water mark named was displaced, although no later run had done anything.

A run now gets its word when it admits its first client, who then also renews the marks. This holds for servers without a peer too, so a server that fails at its start
uses no word. Reusing the word of a run without writes was rejected: a host or a mark can name a run in which it only read.

One client renews no mark: a replica that fetches the superblock in order to create its file. So with no host mounted, a member that loses a file more than 120 times in a row still
counts as an older copy.

The cost is one log record for each run.

Test: `tests/regressions/servers/flapping_machine_makes_pool_unmountable.py`.
