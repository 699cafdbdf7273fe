# go-cache restores poisoned entry

**Who found it.** Independent testing of the clients.

**How it showed.** After `prune --created-since`, a host with a local copy used the wrong output, and uploaded it under a new origin.

**Cause.** A local hit was served unchecked, and a 404 was taken for an eviction.

**Fix.** Every get asks the pool, and only a put uploads. A local entry counts by itself only without an answer, or after a refused upload. A `HEAD` was rejected: it does not show that a correct entry has replaced the poisoned one.

**Cost.** A repeated build makes the requests of a first one, and an evicted entry is built again. A transfer above 1 MiB is cancelled if the output is local.

**Test.** `tests/regressions/connectors/go_cache_restores_poisoned_entry.py`, `RemovedObjectIsAMissDespiteALocalCopy`.
