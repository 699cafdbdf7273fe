# Version 1.2.0 dropped files of a stream with repeated paths

**How it showed.** Independent testing rotated 120 logs during an export, and imported the stream with 1.2.0, as a downgrade would. Each of 30 imports exited with 0 and lacked 1 to 5 logs.

**Cause.** A later entry [may now replace an earlier one](../servers/export-by-versions.md). Version 1.2.0 writes the files of a batch in parallel, so the earlier entry could win, and nothing in the stream stopped it.

| Option | Verdict |
|---|---|
| A new stream version in the first entry | That entry is written before any conflict shows, so 1.2.0 would refuse every stream |
| Filler entries that end the batch of 1.2.0 | Up to 8,192 entries for each step of a chain of rotations, and they depend on a constant of that importer |
| A record on the replacing entry, which the checksum covers only where it is present | Chosen. Every other stream keeps its bytes, and tar ignores the record |

**Result.** 1.2.0 now stops at the first such entry with exit status 1 and "./0.log.1 has a wrong checksum", and imports the stream of the same pool without a concurrent rotation with exit status 0.
The message blames damage, which a released program cannot be taught otherwise, so the manual names it.

**Test.** `ExportMovedFileTest.ReaderThatIgnoresRepeatedPathRefusesEntry`. The original script needs both binaries, so CI does not run it.
