# `export` filled `$TMPDIR` with the holes of a file

**Who found it.** A reading of the code.

**How it showed.** A file of 60 MiB with 1 MiB of data took 60 of the 64 MiB of a tmpfs.

**Cause.** Version 1.1 cannot import a sparse entry, so `export` wrote one only after the allocation of the whole size had failed. On a disk, that attempt can itself take all free space.

**Fix.** It looks for holes first if the size exceeds half of the free space.

**Cost.** Version 1.1 cannot import such a file from a stream, which it could if the file just fitted. A larger `$TMPDIR` avoids that.

**Test.** `regressions/operations/export_of_sparse_file_fills_tmpdir`, on a tmpfs.
