# `export` gave up beside continual moves of directories

**Who found it.** `RandomTransferTest.ExportsEveryFileThatIsMovedMeanwhile`, which failed once over TCP on a loaded machine.

**How it showed.** After 50 walks, 8 inodes had no name, and the export exited with 1.

**Cause.** Each walk started at the root, so a directory that it missed hid its whole subtree. With moves that are faster than the listings, most walks ended after a few levels.

**Fix.** A later walk lists every known directory and every missing one, by its inode number. An inode then only has to be in one listing.

**Tests.** `ExportRaceTest.FindsFileInDirectoryThatLaterWalksMiss` moves a directory at fixed steps of each walk. The random test shows the bug only rarely. With a limit of 12 walks, it failed 16 of 16 runs before the fix, and none of 16 after it.
