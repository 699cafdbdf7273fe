# `mkfs --seal` sealed too little or too much

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With `lib` a symbolic link to `usr/lib`, `--seal lib` left `lib/` writable. `--seal lib/..` and `--seal absent/..` sealed the whole pool.

**Cause.** The seal applied to the link alone, and `..` was removed from the path before its resolution.

**Fix.** `..` is resolved like any other component. `mkfs` refuses the seal of a link whose target is in the image and unsealed, and names the option to add.

**Test.** `regressions/operations/seal_of_symbolic_link_protects_nothing`.

**Rejected.** Sealing the target too would make an existing command line produce a pool that refuses the export of its predecessor, whose files there were writable.
