# A truncated replica of a grown pool counts as a current copy

A pool grew from 64 to 160 MiB, and the file of a running backup was truncated to three quarters. The server logged nothing, and `status --wait-redundant` succeeded.
The loss of the other machine then lost the partition, in 4 of 4 runs, in memory and on disks.

Servers detected a truncation by the loss of the trailer. [A growth](../servers/growing-a-pool.md) leaves the trailer at the original end of the file, so it survives a truncation within the added blocks.

| Option | Result |
|---|---|
| Load the last word of the memory, and rely on SIGBUS | Not built: it misses a truncation within the last page, after which the next start refuses the file |
| Move the trailer at each growth | Not built: see [the torn copy](torn-copy-of-grown-replica-is-recovered.md) |
| **Compare the size of the file with that of the memory** | One `lseek` wherever the trailer is checked. In memory, only a grown file pays it, once in each tick of the kernel's clock |

A growth extends the file before the memory, and the check loads the two sizes in the opposite order, so a growth cannot trigger it.

## The other users of the trailer

| User | Outcome |
|---|---|
| The replay of the log, and a checkpoint | A write of the last block would have restored the size of a truncated image, with a hole. `write_content()` now refuses to extend the image. |
| The start of a replica, and a further growth | Both already compared the sizes |
| The checksummed region and the local regions | They already include the added blocks, and omit the trailer |
| The detection of a torn copy | [By the page sums](torn-copy-of-grown-replica-is-recovered.md) |

Tests: `GrowthTest.TruncatedFilesAreReplacedWhileTheirServersRun`, which also runs on disks, and `GrownImageTest.WriteDoesNotExtendATruncatedImage`.

## A truncation between the check and the write

Only a write of the last byte can give a truncated file its size again. The last word of the image is therefore stored through a shared mapping, which extends no file.
The kernel performs that store, by a `read` from a pipe, so a truncation gives EFAULT and no SIGBUS. Comparing `st_blocks` after the write was rejected, since a file system that compresses changes it too.
The cost is six system calls for each write of that word, which is the trailer of a partition that has not grown: once for each 4 MiB of a checkpoint.

`StorageTest.WriteOfLastBlockHidesNoConcurrentTruncation` fails without it.
