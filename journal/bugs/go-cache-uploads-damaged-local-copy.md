# go-cache uploads damaged local copy

**Who found it.** Independent testing of the connectors.

**How it showed.** One changed byte in a local copy gave another host a wrong program, even after `go build -a`.

**Cause.** Only the size of an output was checked.

**Fix.** The SHA-256 is verified for each put, download, upload and first use in a command. A damaged copy is removed, and a damaged object is a miss. That costs one pass over each output that a command uses.

**Test.** `tests/regressions/connectors/go_cache_uploads_damaged_local_copy.py`, `DamagedOutputIsAMissAndIsReplaced`, `OutputThatIsDamagedAfterItsPutIsNotUploaded`, `MalformedObjectIsAMiss`.
