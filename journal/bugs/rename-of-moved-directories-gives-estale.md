# A rename of two moved directories gave ESTALE

**Who found it.** Independent testing of load under faults.

**How it showed.** Every such rename across two parents failed.

**Cause.** `__d_unalias` needs the mutex that the rename holds, and the kernel repeats the call once. The repetition got an alias only for the source.

**Fix.** Once a thread has had a refused move, each move in its next rename gets an alias.

**Test.** `tests/regressions/load/rename_of_moved_directories_gives_estale.py`.
