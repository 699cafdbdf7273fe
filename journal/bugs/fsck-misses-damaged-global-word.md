# `fsck` missed a damaged global word

**Who found it.** The damage fuzzer.

**How it showed.** It called a pool consistent in which operations gave EIO: "a write intent that no transaction owns".

**Cause.** Of the global words that transactions write, it loaded only the directory move word.

**Fix.** It also loads those for cache trees, pins and repairs.

**Test.** `ChecksumTest.WriteIntentInAGlobalWordIsReported`.
