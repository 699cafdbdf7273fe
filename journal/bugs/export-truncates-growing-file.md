# `export` cut a growing file to 1 MiB

**Who found it.** Independent testing of backups. No release had it.

**How it showed.** A file was emptied and extended to 3 MiB during an export. The exit status was 0, and its entry had 1,048,576 bytes, with a valid checksum.

**Cause.** A repeated attempt reads a small file at once, with its attributes. If the file had grown and filled the buffer, the version check that followed compared the new version with itself.

**Fix.** A full buffer starts the next attempt. It costs nothing.

**Test.** `ExportRaceTest.ExportsOneVersionOfFileThatGrowsAtAnyStep`.
