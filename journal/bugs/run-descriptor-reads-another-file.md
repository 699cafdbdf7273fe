# poolfs run: descriptor reads another file

**Who found it.** Independent testing of the connectors.

**How it showed.** After a pause beyond the lease, a descriptor under `poolfs run` returned another file's bytes.

**Cause.** ESTALE made the library reopen the file by its path, and accept any file with the same `st_ino`, which is reused.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost.

**Test.** `tests/regressions/connectors/run_descriptor_reads_another_file.py`.
