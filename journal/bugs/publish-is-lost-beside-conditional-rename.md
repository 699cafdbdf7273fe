# A publish was lost beside a conditional rename

**Who found it.** Independent testing of the core and the library.

**How it showed.** One host called `publish_entry()` while another replaced the name by a conditional `rename()`, copying the content forward. 5 to 15% of the publications returned success and were never stored.

**Cause.** A remote publication that loses its name to an unconditional replacement skips its commit, and counts as having come just before it. Conditional operations exclude that by writing the name's bucket version. The conditional rename did not.

**Fix.** It does now. The same argument assumed that the path was unchanged between the two attempts, and checked that only for the last directory. It now compares the content version of each.

**Cost.** One more word in a conditional rename over an existing name, which includes those of a mount with presumed lookups.

**Test.** `tests/regressions/core/publish_is_lost_beside_conditional_rename.py`; `PublishRaceTest.LoserOfAConditionalRenameCommits`, which pauses the publication at every access.
