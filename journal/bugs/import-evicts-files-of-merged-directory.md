# `import` made a directory's own files evictable

**Who found it.** Independent testing of backups.

**How it showed.** The stream had an independent tree `out` with a budget of 8 MiB, and the target a plain `out` with 100 other files. `import` exited with 0, and 73 of them were evicted. The stream's budget also replaced a larger one.

**Cause.** A merge gave the existing directory the stream's tree, independence and budget.

**Fix.** A directory that has files of its own keeps its budget and its independence. `import` names what it has withheld, and exits with 1. Such a directory still becomes a cache tree, with a message, since a tree without a budget evicts nothing.

A file is the pool's own unless it is sealed, or is an unchanged base file under its base name. The search runs only if a rule would change, and ends at the first such file.
All directories precede all files in a stream, so a repeated import finds each rule either set, or missing on a directory without files.

| Option | Verdict |
|---|---|
| Refuse the whole import | Directories of earlier batches exist by then, and the files are still wanted |
| Take the larger budget | Raising one takes space from other trees without a word |
| Withhold the rule, and say so | Chosen |

**Test.** `tests/regressions/backup/import_evicts_files_of_merged_directory.py` and `import_lowers_budget_of_existing_tree.py`.
