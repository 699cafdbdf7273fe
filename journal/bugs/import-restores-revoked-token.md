# `import` brought revoked tokens back, and removed the target's own

**Who found it.** The manual named the first effect as a limit. Independent testing of backups found the second.

**Cause.** The token table is a file, and a file of the stream replaces one of the same name.

**Fix.** If the target has a table, the stream's is merged into it by one atomic append. A secret that either table has revoked is revoked, also if its name has been reused since.
Independent testing showed that the first version dropped such a secret if the target did not know it, so a later import of an older export added it. It is now stored under a name of its own.
A token whose name is taken by another is an omission. Nothing else under that name replaces the table: no other file, hard link or directory.

A target without a table gets the stream's file as before. That closes its open listeners, which `import` now says.

**What remains.** A new pool that is restored from an old export cannot know of later revocations.

**Test.** `tests/regressions/backup/import_restores_revoked_token.py` and `import_of_older_export_restores_rotated_token.py`.
