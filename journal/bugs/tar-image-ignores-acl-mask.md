# An image from a tar stream opened a private file to its group

**Who found it.** Independent testing of images. It was in no release.

**How it showed.** A file below a default ACL got `chmod 600`, and was archived with `tar --acls`. In the image, its group could read it.

**Cause.** The header's group bits are the ACL's mask. libarchive replaces them with the ACL's group entry, and the image took that mode without the mask.

**A second case.** After `tar --xattrs`, the ACL is an extended attribute that libarchive does not interpret. The group then got the mask, even if its entry granted nothing.

**Fix.** The group gets the intersection of its entry and the mask in both cases, as with a directory source. A stream without either option has no ACL, so the group gets the mask, as after `tar -x`.

**Test.** `tests/regressions/operations/tar_image_opens_file_to_group.py`.
