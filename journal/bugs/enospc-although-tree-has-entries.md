# ENOSPC although the tree had entries

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** 77 of 100 `PUT`s got 507 in a tree with 12 entries among 150,000 files.

**Cause.** The operation gave up after three bounded samples.

**Fix.** It then walks its own tree until it has evicted an entry.

**Test.** `regressions/cache/enospc_although_tree_has_entries`.

**Cost.** On a full pool, each write into a large tree with few entries can walk all of it.
