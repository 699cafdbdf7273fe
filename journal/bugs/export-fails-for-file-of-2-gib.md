# One file of 2 GiB ended an export

**Who found it.** Independent testing of the operator's tools.

**How it showed.** "cannot write the stream: Input/output error".

**Cause.** `archive_write_data()` writes at most `INT_MAX` bytes, and the short count was taken for an error.

**Fix.** Write in a loop. A file that does not fit into `$TMPDIR`, such as a huge sparse one, ended the export too; it is now named and omitted, with exit status 1.

**Test.** `tests/regressions/operations/export_fails_for_file_of_2_gib.py`, and `TransferTest.FileThatDoesNotFitIntoTmpdirOmitsOnlyItself`.

**Not done.** The stream still has zeros for holes. Sparse pax entries would need another checksum, since hashing the zeros takes as long as writing them.
