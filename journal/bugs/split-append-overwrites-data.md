# A split append overwrote another host's appends

**Who found it.** Independent testing with recorded histories.

**How it showed.** `pwritev2(RWF_APPEND)` of over 256 buffers, beside `stat`, overwrote bytes that another host had appended between its parts.

**Cause.** Only a part that the daemon had moved kept its end as a possible size. After a part at the true end, a refresh could remove that
offset, and the next part then counted as a positioned write.

**Fix.** Every write at a possible size that goes to the end of the file keeps its end.

**Test.** `tests/regressions/load/split_append_overwrites_data.py`.
