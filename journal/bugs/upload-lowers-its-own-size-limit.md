# A valid upload evicted a third of a tree, and then got 413

**Who found it.** Independent testing of the clients.

**How it showed.** A `PUT` of 164 MiB into a tree of 412 MiB evicted 1,110 of 3,300 entries, and was then refused: "a file may have at most 137.0 MiB".

**Cause.** A file may take half of the pressure limit. An upload has no name, so its blocks counted as data outside the tree, and each part lowered that limit.

**Fix.** An incomplete upload is [transient space](../cache/transient-space.md), and does not count as used.

**Test.** `cache/valid_upload_evicts_entries_and_gets_413`.

**Cost.** None, except for a file near that limit, whose check takes three more batches.
