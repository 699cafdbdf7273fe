# The append of an unknown caller overwrote data

**Who found it.** Independent testing with recorded histories.

**How it showed.** Beside `stat`, `RWF_APPEND` from outside the daemon's PID namespace overwrote records of another host.

**Cause.** A write of a caller that cannot be inspected counted as positioned unless its offset was a bound of the possible sizes. After
three overlapping replies, the kernel can have the middle one.

**Fix.** The interval keeps a Bloom filter of its sizes. Only an offset that is certainly none of them counts as positioned.

**Rejected.** EAGAIN for the whole interval, which would refuse most writes into the bytes that another host has just appended.

**Test.** `tests/regressions/load/other_pid_namespace_append_overwrites_data.py`.

**Cost.** That append now [gives EAGAIN](write-of-untraceable-process-gives-eagain.md), as does a false positive of the filter.
