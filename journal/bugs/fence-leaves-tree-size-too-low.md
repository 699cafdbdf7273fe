# A tree's size was too low after `poolfs fence`

**Who found it.** Reading, and a script then confirmed it: 8 files were written, and `status` showed 0.

**Cause.** A host reports its writes with a delay. Whoever expires or recovers it requests a recount, but `fence` is no host with an evictor.

**Fix.** After its result, the command joins the pool and counts each tree, as `cache create` does. A failure of that step is a warning, since the fence has happened.

**Rejected.** Marking the recount as due in the trees' records is cheaper, but hosts read those only after a change of their own, so `status` would stay wrong on an idle pool.
Doing it in `fence_host()` would make a function that needs no host record take one.

**Test.** `regressions/operations/fence_leaves_tree_size_too_low`.
