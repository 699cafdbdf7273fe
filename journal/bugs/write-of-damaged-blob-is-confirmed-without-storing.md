# A confirmed gRPC `Write` left a damaged blob

**Who found it.** Independent testing of the connectors.

**How it showed.** A `Read` failed its checksum. `FindMissingBlobs` reported the blob as present, and a new `Write` got OK without storing anything.

**Cause.** Both calls look only at the name and the size, and a failed read changed nothing.

**Fix.** A listener whose read of a blob finds damage reads that inode again, and removes it if the damage is still there. Clients then see a missing blob, and upload it.

**Rejected.** Remembering the damage in the listener helps no other host. Verifying a blob before each early OK would read up to a gigabyte to save its upload. Removing every damaged entry would also take files that no client can name by their content.

**Test.** `tests/regressions/connectors/write_of_damaged_blob_is_confirmed_without_storing.py`.
