# go command takes local copy from another

**Who found it.** Independent testing of the connectors.

**How it showed.** `go build -o library.a` made another command's link fail.

**Cause.** Go's `moveOrCopyFile()` renames a file unless its path starts with `GOCACHE`.

**Fix.** The paths lead through a symbolic link in `GOCACHE`, so Go copies. A directory of hard links for each command was rejected: the paths of `go list -export` must outlast the command, and the user's file would share its inode with the cache.

**Test.** `tests/regressions/connectors/go_command_takes_local_copy_from_another.py`, `PathForGoStartsWithGoCacheAndHasNoExtension`.
