# A damaged sums file made the recovery refuse a grown replica

Found by reading, in independent testing of the operator's tools.

**How it showed.** With garbage in the sums file of a killed, grown replica, its intact image was refused as a torn copy, and was copied again.

**Cause.** The damaged header made the replica count as restored, and its added blocks were then compared with the damaged sums.

**Fix.** The comparison runs only if the sums add up to the content checksum. Otherwise the server reads the whole replica and compares it with that checksum, as it does without a sums file.

**Cost.** One more read of the sums, only for a restored replica.

**Test.** `tests/regressions/disks/damaged_sums_prevent_recovery_of_grown_replica.py`, which fails without the fix.
