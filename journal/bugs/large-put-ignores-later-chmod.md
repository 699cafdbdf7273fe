# A large PUT ignored a `chmod` of its directory

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** The directory became private during the upload, and the object appeared with mode 644 and the old group.

**Cause.** The unnamed file of an upload above 2 MiB got both at its creation.

**Fix.** The transaction that names the file sets both, as it does for a small object.

**Test.** `tests/regressions/operations/large_put_ignores_later_chmod.py`.
