# An import failed where a base name had changed its type

**Who found it.** Independent testing of the operator's tools.

**How it showed.** ENOTDIR or EISDIR ended the restore into a pool with the same base image.

**Cause.** The import merged directories and replaced files, but never one by the other.

**Fix.** A directory replaces a file. A file replaces a directory that holds only base files; any other directory stays, and the file is reported with exit status 1.

**Test.** `tests/regressions/operations/import_fails_after_base_name_changed_type.py`, and `RandomTransferTest.RestoresEveryPathWithAndWithoutTheBaseImage`.

**Wrong guess.** Every base name seemed removable. A hard link to a sealed file is not, but its directory can be renamed, and the path can then be used again. Seed 26 generated that. The import now renames such a directory too. It must know that before it fills the directory, so the export marks each directory that replaces a base entry. The mark is outside the checksum, so that the stream's format stays as it was.
