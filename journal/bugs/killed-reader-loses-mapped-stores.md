# Killing a reader lost another program's stores

**Who found it.** Independent testing of the mount.

**How it showed.** A reader was killed while the server was paused. The writer's stores were gone, with one EIO.

**Cause.** A direct read starts the write-back of its range, so the WRITE has the reader's thread ID. The dispatcher cancels the requests of a killed thread.

**Fix.** A WRITE of the page cache uses only the session's stop token, outside any `AbortScope`.

**Test.** `tests/regressions/mount/killed_reader_loses_mapped_stores.py`.

**Cost.** The killed reader exits only when that write-back has ended or timed out.
