# A file that read_file() had opened was freed

**Who found it.** Independent testing of the core and the library.

**How it showed.** While another host replaced the file and reclaimed space, 0.2 to 1% of the handles from `read_file()` gave ESTALE.

**Cause.** After a conflict, a read restricts its validation to the overwrite guard. That step sent no batch if the words had come from one stable snapshot, so the hazard store went out later, in a batch that no longer compared the inode's slot (R9).

**Fix.** `restrict_validation()` sends a batch while a hazard store is pending.

**Test.** `tests/regressions/core/file_opened_by_read_file_is_freed.py`.
