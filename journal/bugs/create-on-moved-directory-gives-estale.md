# mkdir of a moved directory gave ESTALE

**Who found it.** Independent testing of load under faults.

**How it showed.** ESTALE for EEXIST, while the former parent was locked.

**Cause.** The kernel could not move its entry, and does not repeat a creating call after that.

**Fix.** The lookup of the name to be created gets an alias, which the next lookup replaces.

**Test.** `tests/regressions/load/create_on_moved_directory_gives_estale.py`.

**Rejected.** An alias for each component of such a call. It would leave the working directories below a moved ancestor at their old path.

**Cost.** One inspection of the caller for each lookup that moves a directory.
