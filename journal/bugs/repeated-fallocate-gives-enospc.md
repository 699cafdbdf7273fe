# `fallocate` of a reserved range gave ENOSPC

**Who found it.** Independent testing of the other fixes for reserved blocks. It was there before them.

**How it showed.** On a full pool, `posix_fallocate` of a written block failed although the file had its reservation, and the write succeeded.

**Cause.** Each call for a written range required all spare blocks again, also those that had become extent nodes.

**Fix.** If the file's overwrites are already reserved, only the spare blocks for the copy of one write are required.

**Rejected.** Trusting the inode's mark alone: a refused `fallocate` leaves it set. The first fix also required the 8 blocks for extent nodes, and still failed for files of 5 to 29 blocks.

**Test.** `tests/regressions/core/repeated_fallocate_gives_enospc.py`, and `operations/repeated_fallocate_after_overwrite_gives_enospc.py`.
