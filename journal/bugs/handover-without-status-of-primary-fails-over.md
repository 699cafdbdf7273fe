# The return of the primary's role could end in a failover

**Found by** independent testing with recorded histories, twice, as "the primary hands over, and does not answer" after a cut had healed.

**Cause.** The new primary opens its log to an address from its table of *responsive* peers. After a cut, the connection for status requests can recover up to 2 s after the log.
The backup asked for the role meanwhile, found no entry, and claimed the ticket. That is one cause of failovers without a fault.

**Fix.** A target keeps the address and the status of the peer that names its log. Until it has them, it reports no valid ticket while it asks for the role, so a primary of either level waits, and so does `status --wait-redundant`.

**Test.** `BackupWithoutAStatusOfItsPrimaryCausesNoFailover` stalls only that connection, and catches `replication17-handover-needs-no-status`.
