# A zeroed size word made a start truncate a grown member

Found by independent testing of the operator's tools.

**How it showed.** The start erased 4,320 used blocks of the only current file, and 63 of 310 files were lost.

**Cause.** Zero is also the word of a file that has never grown, so the start took the added blocks for an unfinished growth.

**Fix.** A start discards an extension only if it has nothing but zeros, or if the sums file proves that another program has appended it. A running replica trusts a zero only if its page has the expected sum.

**Cost.** After an unfinished growth, the start reads the parts of the extension that are no holes.

**Test.** `tests/regressions/disks/zeroed_size_word_discards_grown_blocks.py`, which fails without the fix.
