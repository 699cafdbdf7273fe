# A PUT into a nested tree evicted from the outer tree

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** The outer tree went from 256 entries to 0, or the `PUT`s got 507.

**Cause.** The operation's tree was that of the first inode it loaded, and a path starts at the root. A rename or link between trees had the same mistake.

**Fix.** It is the tree of the directory of the last name, and only otherwise that of the first inode.

**Test.** `regressions/cache/put_in_nested_tree_evicts_from_outer_tree`.
