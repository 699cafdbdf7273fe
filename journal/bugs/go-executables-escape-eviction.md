# Go's cached executables were never evicted

**Who found it.** Independent testing of the clients.

**How it showed.** A tree with a `GOCACHE` of Go 1.24 stayed above its budget.

**Cause.** Go keeps an executable as `xx/DIGEST-d/NAME`, and all long directory names had the same short name.

**Fix.** Such a directory has the short name `/goxx`. Other long names are now `//`, so that `cache create` and `prune` can tell an older `/` and replace it. The empty directory stays: `OutputFile` and `copyFile` in `cmd/go/internal/cache/cache.go` take it for a miss, and fill it again.

**Test.** `regressions/cache/go_executables_escape_eviction`.
