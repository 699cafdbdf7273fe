# Closing many files fenced a host without end

**Who found it.** Independent testing of the core and the library.

**How it showed.** A process closed more than 8,192 files of a remote mount within one heartbeat. The host lost its locks, and then rejoined 3 to 4 times per second.

**Cause.** The heartbeat cleared all released hazard slots in one batch, which exceeded the limit of the protocol. The refusal counted as a write with an unknown outcome, and the next incarnation sent the same batch.

**Fix.** The slots are cleared in as many batches as they need. The heartbeat is in the first.

**Test.** `tests/regressions/core/closing_many_files_fences_host_endlessly.py`.
