# Recounting N trees took N² batches

**Who found it.** Independent testing of the system's limits.

**How it showed.** With 1,000 empty trees, two idle hosts sent 15,000 batches a second after the loss of a third, and finished 7 trees a second.

**Cause.** A round started one recount, but loaded all trees, and committed an unchanged report for each that awaited one. Each recount then caused the next round.

**Fix.** A round commits no unchanged report, and queues all recounts that are due. The host takes them in random order, each with a commit of its own, and runs the next round when the queue is empty.

**Test.** `limits/recount_of_many_trees_is_quadratic`.

**Cost.** One more commit for each recount.
