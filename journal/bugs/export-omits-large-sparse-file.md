# `export` omitted a large sparse file

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** A file whose size with its holes exceeded `$TMPDIR` was missing from the stream, with exit status 1.

**Cause.** The buffer of a file had its full size.

**Fix.** Such a file becomes a sparse entry of pax, and both commands buffer only its data. The checksum covers the list of regions.

**Test.** `TransferTest.HolesNeedNoSpaceInTmpdir`. `FileThatDoesNotFitIntoTmpdirOmitsOnlyItself` now uses a file with data, since it expected the omission of one hole.

**Rejected.** A sparse temporary file: reading a hole through a mapping allocates a page on tmpfs, and `truncate -s 8T` would put 8 TiB into each backup. A sparse entry for every file with holes: version 1.1 could not import streams that it imports now.

**What did not work.** libarchive 3.6 wrote only 100 bytes of a non-ASCII path into `GNU.sparse.name`, so the import failed its checksum. A record of our own repeats the path; `tar` does not read it.
