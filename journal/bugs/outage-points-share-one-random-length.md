# `OutagePointTest` never interrupted its commit

**How it showed.** The defect patch `r11-abandoned-commit-is-not-resolved` no longer failed the case `Append`. Only a direct test with two partitions caught it.

**Wrong guess.** The allocator reloads its reservation after an abandoned commit, and that load would complete the commit. But the victim's next call is a `stat`, whose worker has no allocator.

**Cause.** With the patch, the survivor saw the whole append for each of the 38 outage points from the start of its commit on, even the one before the first access.
After an outage, the simulated server still executes a random number of the batch's remaining accesses. Every point has the same seed and the same steps before its outage, so all drew the same number, which covered the whole batch.
The test had caught the patch only while that one number happened to be small. Any change of an earlier draw or of the batch's length alters it, so I did not search for the commit.

**Fix.** Each point now discards as many random numbers as its index. `Append` catches the patch again, and all 43 cases pass without it, also with three partitions. So the code that the patch removes is not redundant.

The patch names `SinglePartitionTransactionTest.TimedOutCommitIsFinalAfterTheNextCall`, which has a seed for each point and depends on no file system operation.
