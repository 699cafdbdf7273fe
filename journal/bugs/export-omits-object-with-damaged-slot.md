# `export` omitted a directory or a budget with a damaged table slot, and exited with 0

**Who found it.** A review of the leads, with 1,160 single flipped bits in the records, slots, lines and listing pages of a small pool.

**How it showed.** Six of them, all in the fingerprint of an empty directory's slot, gave a stream without it and exit status 0. Every other one gave the same stream or status 1, so damage of a directory's name, inode record or shard table is reported. In the slot of a cache tree's record, such a bit dropped the tree and its budget.

**Cause.** A slot has no checksum, and with a wrong fingerprint its record seems to be absent. `export` took that for a concurrent removal.

**Fix.** For a directory that seems to be freed, it looks up the listed name, which gives EIO if it still refers to that inode. A tree without a record counts as damaged if its root still exists.

**Test.** `regressions/operations/export_omits_object_with_damaged_slot`.

**Cost.** One lookup for each directory that is removed during the walk.

**Limit.** The intact files below a damaged directory are still omitted, with status 1.
