# A flipped bit in a replica's format version stopped its server

**Who found it.** Independent testing of the memory servers.

**How it showed.** The server exited with "format version 3 is newer than supported version 2", although its partner had an intact copy. The member stayed without redundancy.

**Cause.** A server must not overwrite a file of a later release, whose checksum it cannot verify. So it took every version up to 100 at its word.

**Fix.** If the superblock's checksum is valid with version 2 in that field, only the field is damaged. The file then catches up like any other damaged one. The checksum of a real later version covers its own number.

**Test.** `tests/regressions/servers/damaged_format_version_prevents_catch_up.py`, which fails without the fix.
