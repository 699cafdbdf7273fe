# Each lost host started another concurrent recount

**Who found it.** Independent testing of the system's limits.

**How it showed.** The loss of 16 of 32 hosts cost 13 to 14 walks of a tree of 150,000 files, instead of one or two.

**Cause.** The interval between two recounts counted from the end of the previous one. A recount in progress left no trace that the next request did not erase.

**Fix.** A host that takes a request stores the start time in the tree's record, and the interval counts from that too. The end time could not be reused, since it also discards the usage that hosts have not reported.

**Test.** `limits/lost_hosts_start_concurrent_recounts`.

**Cost.** If the counting host is lost, the next recount waits for the interval: 100 s for a million files.
