# A flipped bit in a primary's table slot hid a file

**Who found it.** A review of the open bugs of the servers, which flipped bits in table slots beside a load.

**How it showed.** One bit of a slot's fingerprint was flipped in the running primary. A new mount got ENOENT for the file, although the backup was intact.

**Cause.** A primary verified a page only before it changed it. Words have no checksum that a host could verify.

**Fix.** A primary [verifies each page whose words a batch loads](../servers/page-repair.md), and repairs it from its backup first.

**Test.** `tests/regressions/servers/damaged_slot_of_primary_hides_file.py`, which fails with version 1.2.0.
