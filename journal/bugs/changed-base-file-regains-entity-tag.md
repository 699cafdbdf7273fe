# A changed base file got its old `ETag` again

**Who found it.** Independent testing of the connectors.

**How it showed.** A base file in a cache tree was rewritten, and renamed away and back. A conditional `GET` then gave 304, and `If-Range` mixed two contents.

**Cause.** The rename made the file immutable. The tag of an immutable file has the version 0, which is also that of an unchanged base file.

**Fix.** An immutable base file has a version that no other has. The tags of all other files stay as they were, so an upgrade invalidates no proxy's cache.

**Test.** `tests/regressions/connectors/changed_base_file_regains_entity_tag.py`.
