# A damaged high-water mark blocked `fsck --repair`

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With one flipped bit in a high-water mark of a running primary, mounts refused the pool because a member seemed to be an older copy. The repair failed too, although the backup was intact.

**Cause.** `fsck` opened the striped pool, which verifies the marks, before it repaired the replicas.

**Fix.** If the open fails with ESTALE, `--repair` repairs the replicas, and opens the pool again if any had damaged pages. A member that really is an older copy is refused as before.

**Test.** `tests/regressions/servers/damaged_high_water_mark_blocks_mount_and_repair.py`.

**Limit.** Mounts and `fsck` without `--repair` still blame an older copy. Damage that fails the open with another error starts no repair.

**Later.** With the [page repair](../servers/page-repair.md), a server restores its first page from a copy before a batch uses it. Mounts then succeed without a repair, and the second attempt of `fsck` is deleted.
