# `import` aborted at an image

**Who found it.** Independent testing of images. Neither bug was in a release.

## An image in a cache tree

**How it showed.** After `cache create` of a directory with an image, the pool's export could not be restored: `import` stopped with EXDEV, after 1 of 100 other files.

**Cause.** `add_image()` refused a directory in a cache tree, but a directory can join a tree after it has got an image.

| Option | Outcome |
|---|---|
| `cache create` refuses | Rejected. Its walk is not atomic, so it would race with `image add`. The target pool can also have a tree that the source lacks |
| Omit the image | Rejected. The backup would be incomplete |
| `import` accepts the tree (chosen) | The image's file leaves the tree before its first write, so no budget counts or limits it, as in the source pool |

**Test.** `tests/regressions/operations/import_of_image_in_cache_tree_fails.py`.

## An entry with the name of an image

**How it showed.** The stream had a file where the pool had an image. `import` stopped with ESTALE, after about half of 500 other files. A directory with a subdirectory stopped it with EROFS.

**Cause.** An image's inodes count as base inodes, so `import` tried to displace the image like a directory of the base image, or to merge a directory into it.

**Fix.** `ImageFilter` lists the pool's images once, and removes the entries at and below their paths, with one message for each image. If an omitted file has a hard link elsewhere, that link becomes the file.
Handling each error at its call would have lost those links, and printed a line for each file.

**What remains.** An image that is added under such a name while `import` runs can still stop it. A repeated `import` succeeds.

**Test.** `tests/regressions/operations/import_aborts_at_name_of_image.py`.
