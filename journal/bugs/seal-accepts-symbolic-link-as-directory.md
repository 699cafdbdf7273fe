# `mkfs --seal lib/` sealed only a symbolic link

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** The command succeeded, and the directory behind the link was not sealed.

**Cause.** The trailing slash was skipped before the type was checked.

**Fix.** It is refused like `lib/gcc`. `--seal lib` still seals the link.

**Test.** `ImageBuilderTest.RefusesSealOutsideTheImage`.

**The same in the base directory.** Independent testing found that `--seal BASE/lib/` still sealed the target and left the link replaceable, since `is_symlink("lib/")` follows the link.
Removing the slash would have left `BASE/lib/.` and `BASE/lib/gcc`, so such a path is now refused if any proper prefix is a link of the image.
The test is `ImageBuilderTest.RefusesSourcePathThroughSymbolicLink`.
