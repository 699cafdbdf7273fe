# A host's heartbeats hid a primary that passed only small packets

**Found by** independent testing of the servers' changes.

**How it showed.** Packets above 1,200 bytes were dropped between one machine and a host. No handover followed, and one writer stayed blocked. `primary_without_large_packets_to_hosts_keeps_its_role.py` failed in 4 of 13 runs too.

**Cause.** A host probed only after 500 ms without progress. A trace showed that a small request succeeded every 250 ms, and so ended each stall.

**Fix.** A host probes after 150 ms.

**Cost.** A primary that waits for a silent backup, or for its disk, now gets a probe of 9 KiB from each stalled host, at most once a second (not measured).

**Test.** `tests/regressions/record/primary_without_large_packets_to_host_blocks_writer.py`.

**Still open.** More frequent small calls hide the limit in the same way: `small_reads_hide_packet_size_limit.py`. The probe would have to follow the age of the oldest call instead.
