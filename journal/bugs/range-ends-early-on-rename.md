# A range of a mutable file ended early on a rename

**How it showed.** A `GET` with a `Range` of a large mutable file was cut off when its name was replaced or removed, although nobody wrote to it.

**Cause.** Each store of an inode changes its content version. A whole download tells a write from a rename by reading the file again and comparing hashes, which shows that the body is of *one* version.
A range must be of *the* version in its `ETag`, since the client combines it with other ranges. So it failed after any change of the version.

| Option | Verdict |
|---|---|
| Accept a new version if the link count has changed | Tried earlier, and reverted: a write with a restored time and a new link gave new bytes under the old tag |
| A second version that only writes change | Not built. It changes the format |
| Hash the range before the response starts | Chosen |

The hashes are valid if the version is unchanged after the last one. Otherwise the request starts again, and gets 503 after four attempts. Each part is then compared *before* it is sent.
Such a range is read twice, and its first byte waits for the first pass. Objects that a `PUT` has stored are immutable, and pay nothing.

**Test.** `cache/range_get_is_cut_off_by_replacement` was an expected failure, and passes. `RangeOfAMutableFileEndsEarlyOnlyIfItsBytesChange` also writes, and `cache/range_returns_new_bytes_under_old_entity_tag` still passes.
