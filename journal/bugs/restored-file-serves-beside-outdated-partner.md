# A restored replica served old data beside an outdated partner

**Who found it.** Independent testing of restores.

**How it showed.** Replica B stopped, and A continued alone. A was stopped for a backup, started, and promoted with `--force`. After a confirmed write, A's files were restored.
When both servers started, A served the old content without a warning, and overwrote B.

**Cause.** A member waited only if both files were restored. One restored file was compared with its partner, on the assumption that an old copy has a partner with a later term.
A forced promotion raises the term without the partner, so a restore can erase every trace of it. The same holds if both files ended in one log.

**Fix.** A replica without a role does not serve if its file is restored. Nor does it if its partner's file is restored, at first unless its own was last sole.
The server, its warning and `promote` share that condition, `is_history_uncertain()`.

Two harmless events had counted as a restore, which had no effect while one restored file needed no operator. An existing test failed or would have failed for each:

| Event | Change |
|---|---|
| The sums file is overwritten or truncated while its server runs | The server writes the header again when it stops |
| An old file is started once, and the latest file is then moved back | The header identifies the inode. Another inode counts as restored without a mark in the header, so the original still matches |

| Other option | Verdict |
|---|---|
| Also wait if a sole file has a restored partner | That file has every change, unless an operator has forced the promotion of its outdated partner, and then restored that too. Each start beside an old copy would need an operator. Rejected at first; [see below](#the-sole-file) |
| Give a restored file a new trailer ID, in place of the inode number | It writes to a file that may be the last copy, and a crash between the two stores makes that look torn |

**Cost.** If both servers are stopped, and the latest file loses its hidden files or is copied, the member needs `promote --force`.

**Test.** `DamagedPageTest.RestoredFileWaitsBesideAnOutdatedPartner`.

## The sole file

The exception was a wrong answer too. A stopped sole, its outdated partner B was promoted with `--force` and confirmed a write, and B was then restored. A served without that write and without a warning.

Nothing separates this from a harmless restore of B. The promotion changes only B's files, which the restore replaces, and the arbiter's state, which does not survive its restart.
A further hidden file that marks a forced promotion would survive only a restore that overwrites single files. So A now waits in both cases.

The exception stays for an incomplete partner. A file that a server has just created counts as restored beside an old sums file, so a crash during a join would otherwise need an operator.
A forced promotion is therefore still missed if its file is lost, or is replaced by an incomplete one.

**Test.** `DamagedPageTest.SoleFileWaitsBesideARestoredPartner`.
