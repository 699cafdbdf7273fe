# A file lost its spare blocks to another file

**Who found it.** Independent testing of the other fixes for reserved blocks. It was there before them.

**How it showed.** On a full pool, one thread wrote into two reserved files in turn. The spare blocks of one fell from 152 to 1, and its reserved writes gave ENOSPC.

**Cause.** Returning borrowed blocks can split an extent node, which took a block of the worker's emergency reserve. The worker's next loan refilled that reserve, from whichever file it served.

**Fix.** A loan ends by refilling the emergency reserve from its own file's spare blocks.

**Test.** `tests/regressions/core/spare_blocks_move_to_other_file.py`.
