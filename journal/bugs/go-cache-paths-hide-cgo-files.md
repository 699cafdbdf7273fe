# go-cache paths hide cgo files

**Who found it.** Independent testing of the connectors.

**How it showed.** gopls and linters failed on correct cgo code.

**Cause.** `go/packages` ignores a file with the extension `.output`.

**Fix.** Outputs are named `HEX-d`, as in Go's own cache. Earlier copies are downloaded again, and trimmed in time.

**Test.** `tests/regressions/connectors/go_cache_paths_hide_cgo_files.py`, `PathForGoStartsWithGoCacheAndHasNoExtension`.
