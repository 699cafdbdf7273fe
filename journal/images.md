# Images

## Problem

`mkfs` fixes the base image, but a farm changes toolchains weekly and sources daily. A build with a new compiler took 11 s from local disk, and 205 s
from an ordinary directory of a replicated pool. An *image* is one immutable pool file in the base image's format, attached to a name, which kernels cache like a seal.
No command offers images yet.

## The writer

`ImageStream` writes the data at a fixed offset of a sparse file, and the metadata last. So a tar stream takes one pass, and the format is unchanged.

| Question | Decision |
|---|---|
| Add entries to `ImagePlan` directly? | No. Its lookups are linear in a directory's size, and it cannot drop an inode. `tar -r` repeats paths, so `ArchiveTree` applies tar's rules to a hash table first |
| Strip a leading `/`, as tar does? | No. An absolute path, `..` and a path through a symbolic link are refused by name. Link targets are not restricted, since root file systems have absolute ones |
| A stream that ends between two entries | libarchive reports a normal end, so a killed `git archive` could have published half a tree. The reader requires that the end-of-archive marker was consumed |
| All of libarchive's filters? | Only gzip, bzip2, xz, zstd and lz4, since others run external programs |
