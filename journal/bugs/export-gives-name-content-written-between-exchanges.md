# `export` gave a name content that was written between two exchanges

**Who found it.** Independent testing of [an earlier fix](export-gives-name-content-written-after-move.md).

**How it shows.** A publisher rewrites `work` in place and exchanges it with `release`, in a loop. The stream's `release` is half-written and is not named as omitted. The exit status can be 0.

**Cause.** By reading: the name of a replacing file is not looked up again after the read, and a second exchange between the read and the lookup passes the check of a listed file.

**First idea.** The name and the content must be read at one instant. A lookup that finds the same content version would prove that, but never succeeds for a log that is appended continually. That needs a read by name in one transaction, which was not built.

**Fix.** [Name versions](../servers/export-by-versions.md) prove that the name has not changed during the read.

**Test.** `regressions/operations/export_gives_name_content_written_between_exchanges`.
