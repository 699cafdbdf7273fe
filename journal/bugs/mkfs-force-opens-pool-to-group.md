# `mkfs --force` opened the pool to its group

**Who found it.** Independent testing of permissions and guards.

**How it showed.** After `setfacl -m u:USER:rw`, the new file gave the group access, and not the user.

**Cause.** The group bits of a file with an ACL are its mask. `mkfs` copied the mode alone, also into the base image.

**Fix.** A replaced pool keeps its ACL, and does not keep one that it has inherited from the directory. A base file gets the permissions of its ACL's group entry.

**Test.** `tests/regressions/access/mkfs_force_opens_pool_to_group.py`, and `operations/base_image_opens_file_to_group.py`.

**Cost.** One `getxattr` for each base file.
