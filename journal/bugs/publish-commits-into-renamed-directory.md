# A publish committed into a renamed directory

**Who found it.** Independent testing of the core and the library.

**How it showed.** `publish_entry("tree/current/N")` appeared in `tree/old` after the rename to that name had returned and a listing had shown it absent, in 7 to 13% of the rounds.

**Cause.** R2: the path was only in the read set, and a directory's rename wrote no word of the write set. A `chmod` of an ancestor had the same window.

**Fix.** Each directory has 61 *path guards*. A publication writes one guard of every directory of its path, selected by its worker. A directory's rename, and the invalidation after a change of its attributes, write all 61. The guards are bucket versions of the overlay table, so they need no space and no format change.

| Option, none of them built | Why not |
|---|---|
| Set `kInvalidating` on the renamed directory | Covers the last directory only. A program with a handle of a deeper directory never meets the flag |
| Write the global directory move word in each publication | Serializes all hosts |
| Write a shard of each ancestor | Hosts would add up to 256 shards to the root, which each `stat` of it then loads |
| One guard for each worker, all written by each rename | A pool has more workers than a transaction has words, and every rename would conflict with every publication |
| Compare the path after the write intents are placed | Helpers would need the read set in the descriptor, and the primary has no intent |

**Cost.** One word for each directory of a published path, and 61 for a directory's rename, `chmod`, `chown` or `utimens`. A remote publication needs no further round trip, and those four need one. Two workers with the same guard conflict.

**Test.** `tests/regressions/core/publish_commits_into_renamed_directory.py`; three deterministic cases of `PublishRaceTest`: a rename of the directory, a rename of an ancestor, and a `chmod` of an ancestor.
