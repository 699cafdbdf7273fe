# stat mixes two versions (open)

**Who found it.** Independent testing with recorded histories.

**How it shows.** On Linux 7.3, while this host and another one truncate a file, `fstat` returns the times and link count of one version with the size of a later one.
It needs a truncation on the caller's host. One run in a guest with Linux 6.12 passed.

**Cause.** The daemon's reply is one version. Linux 7.3 was [observed](stat-size-is-stale-beside-local-resize.md) to return its cached size while a local call resizes the file; its source was not available.
The GETATTR loaded its attributes before the refresh, which then gave the kernel a later size.

**Partial fix.** The reply has the version from which the kernel got its size, if that is the later one. In runs of 20 s side by side, the change times with several sizes fell from 123 of 15,131 to 6 of 11,529 and 8 of 11,123.

**What remains.** By inference, the kernel reads its size when the caller runs again, and a truncation can have changed it since the reply. No request shows that the caller has run, so the
truncation cannot wait for that. Local file systems mix versions too: beside one truncating process, 161 of 530 change times had several sizes on tmpfs, and 256 of 711 on the machine's ext file system.

**Test.** `tests/regressions/mount/stat_mixes_two_versions.py`, an expected failure.

**Cost.** One copy of the attributes for each cached file that was truncated or refreshed.
