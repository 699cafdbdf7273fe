# A Bazel cache named `ac` or `cas` lost results

**Who found it.** Independent testing of the clients.

**How it showed.** With the root `cas`, the PUT of each result whose digest starts with `ac` got 400. With the root `ac`, such a result was always a miss.

**Cause.** `cas/ac/acXX` is both a result of the root `cas` and a blob in the layout of `--disk_cache`, and the second reading always won.

**Fix.** In that one case the directory decides: a disk cache has only two-digit subdirectories, so a sibling named `cas` shows the HTTP layout. A client uploads blobs before the result that names them.

**Test.** `HttpBazelTest.RootMayHaveTheNameOfAKind`.

**What remains.** After a PUT of `/cache/cas/cas/DIGEST`, a PUT of `/cache/cas/ac/ac…` with a wrong body got 201, and a GET returned it. Before the first PUT it got 400. The right body got 201 in both states.

No check can refuse it. These two requests are exactly those with which a client whose root is `/cache/cas` stores a blob and a result, and the name of a result is the digest of its action, which the server never sees.
The wrong body, two bytes, was also a valid `ActionResult`, so parsing would not separate them. It needs two nested caches, one at `ROOT` and one at `ROOT/cas`, and an HTTP upload in the layout of `--disk_cache`, which Bazel writes only through the mount.
