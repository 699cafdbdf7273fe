# `mkfs --seal lib/` sealed only a symbolic link

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** The command succeeded, and the directory behind the link was not sealed.

**Cause.** The trailing slash was skipped before the type was checked.

**Fix.** It is refused like `lib/gcc`. `--seal lib` still seals the link.

**Test.** `ImageBuilderTest.RefusesSealOutsideTheImage`.
