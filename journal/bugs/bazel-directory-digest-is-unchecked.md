# A result with only a root directory digest was a hit without its blobs

**Who found it.** A review of the journal, which admitted it.

**How it showed.** The GET of such a result gave 200 although the blobs were evicted.

**Cause.** Only `tree_digest` was followed.

**Fix.** A result without any Tree has its Directory messages followed, at one round trip each.

**Test.** `HttpBazelTest.ChecksAnOutputDirectoryWithoutATree`.
