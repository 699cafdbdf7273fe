# A damaged removal log entry freed a unit in use

**Who found it.** A review of the journal, which admitted it.

**How it showed.** One flipped bit in an entry made its host free another record, or a data block, when the log wrapped.

**Cause.** An entry had no redundancy.

**Fix.** It has a code of 3 bits, taken from the directory tag. An entry with a wrong code frees nothing, and `fsck --repair` frees the leaked record. A bit marks the entries that have a code, so older pools need no migration.

**Test.** `HostRecordTest.RunningHostFreesNothingForADamagedRemovalLogEntry`.

**Not covered.** A flipped bit in the log's head or count can revive an entry that was released. Clearing each entry at its release would prevent that, but a joining host checks the entries without a transaction, and relies on their staying unchanged. A damaged usage count changes only `statfs` and the start of eviction, and reservation masks [have a code](../core/damaged-host-records.md) already.
