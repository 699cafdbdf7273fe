# A damaged block of a primary gave EIO beside an intact backup

**Who found it.** It was a known issue of version 1.3.0, from independent testing of the servers.

**How it showed.** One bit of a data block was flipped in the running primary. Reads gave EIO until the primary's hourly verification reached the page, which takes far longer in a durable pool.

**Cause.** A primary does not verify reads of records and data blocks, since hosts do. But a host that found a wrong checksum told nobody.

**Fix.** The host [repeats its transaction or listing with verified reads](../servers/verified-reads.md), and without its cached copies of records.
Code that replaces or skips a damaged record, as for a cache tree's budget or an image's file, had the same mistake with a worse effect. It now sees the error only after that repetition.

**Test.** `tests/regressions/servers/damaged_block_of_primary_gives_eio.py`, and `DamagedPrimaryTest`.

**Cost.** None without damage. A call that meets damage runs twice.
