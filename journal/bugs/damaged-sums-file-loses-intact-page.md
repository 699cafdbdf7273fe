# Damage to a sums file made intact pages unusable

**How it showed.** Both replicas were intact in each case, and only the [sums file](../servers/page-repair.md) of a running primary was changed.

| Change | Effect |
|---|---|
| One bit of a table page's sum, while the backup is stopped | EIO for an existing file. The join copied the wrong sum, so the page then counted as lost in both replicas |
| One bit of the first page's sum | Every `fsck --repair` failed with "damaged in both copies" |
| One bit of any sum, repaired from the backup | The repair added the difference to the total, which had never included the damage. The next start found a wrong checksum |
| Truncation, the first step of `cp` | SIGBUS ended the server |

**Cause.** The mapping of the file was the server's only copy of the sums. Their total proved them at the start, and nothing proved them afterwards.

**Options.**

| Option | Result |
|---|---|
| Handle each case: accept a page that equals the partner's, recompute the first page's sum, recompute the total | Three special cases, and a primary without a backup still refuses an intact page |
| On a mismatch, compare the total of all sums with the total in memory | It reads 2 MiB for each GiB under the mutex, and cannot tell which sums are wrong if there are several |
| Keep the sums in private memory, and only write to the file after the start | Chosen. No content of the file can affect a running server. It costs 0.2% of the replica's size in memory, and one store for each changed page |

A `TruncationGuard` now covers that mapping too, so stores after a truncation go to anonymous pages. At the next start, sums with a wrong total are discarded as before, and the content checksum alone proves that the replica is intact.

**What remains.** A damaged sum stays in the file until the next start, which then [cannot locate damage of the replica](promotion-without-sums-file-overwrites-intact-page.md).
A truncated or removed file also loses the record of the latest start. If that happens to both replicas, the member waits for `promote --force`, since a restore of only the replicas looks the same.

**Test.** `DamagedPageTest.DamagedOrTruncatedSumsFileDoesNotAffectAnIntactReplica`.
