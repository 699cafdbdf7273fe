# Lookups in `ac/` bypassed the limit on memory

The check of an action result reads it whole, and then its Tree or Directory messages, each of up to 64 MiB. With 24 clients and an object of 60 MiB, a gateway grew by 1,395 MiB. gRPC runs the same check.

| Option | Verdict |
|---|---|
| Parse in parts | Not built. The set of digests is larger than the message, and would stay unbounded |
| Take the memory from `BufferBudget` | It never waits, and a check cannot proceed in a small buffer |
| A miss when memory is short | A false miss, which rebuilds exactly the largest actions |
| Two slots for the checks that read over 2 MiB in total | Chosen. The same gateway grew by 187 MiB |

A check keeps its slot until its digests are freed, and reads trees above 8 MiB one at a time. It waits for the slot while it has one of the read queue. The holders need no further slot, so no cycle exists.
The price is that 64 large lookups at once delay a listener's other reads. The test is `tests/regressions/cache/action_lookups_exceed_download_memory.py`.
