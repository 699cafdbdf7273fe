# sccache stored nothing with a token for a nested directory

Before its first PUT, sccache sends PROPFIND for each ancestor until one exists, and then MKCOL for the missing ones. A token for `cache/web/sccache` got 403 for `/cache/web/`.

Creating the directory in `token create` would last only until `prune` removes it. So a token may now use these two methods on the ancestors of its paths.
That grants little: a PUT of the token creates the same directories, and PROPFIND lists no names. sccache 0.11.0 then had a hit. The test is `HttpTokenTest.WebDavClientMayCheckAndCreateTheAncestorsOfItsTree`.
