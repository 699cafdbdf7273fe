# A Bazel cache named `ac` or `cas` lost results

**Who found it.** Independent testing of the clients.

**How it showed.** With the root `cas`, the PUT of each result whose digest starts with `ac` got 400. With the root `ac`, such a result was always a miss.

**Cause.** `cas/ac/acXX` is both a result of the root `cas` and a blob in the layout of `--disk_cache`, and the second reading always won.

**Fix.** In that one case the directory decides: a disk cache has only two-digit subdirectories, so a sibling named `cas` shows the HTTP layout. A client uploads blobs before the result that names them.

**Test.** `HttpBazelTest.RootMayHaveTheNameOfAKind`.
