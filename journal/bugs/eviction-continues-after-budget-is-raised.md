# Eviction continued after the budget was raised

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** 14,000 more entries went after a mistyped budget had been corrected.

**Cause.** A round kept the debt of its start, and a group tested only that the tree had some budget.

**Fix.** A group commits only while the budget equals that of its round.

**Test.** `regressions/cache/eviction_continues_after_budget_is_raised`, and `RemovalRaceTest` with `BudgetNoBudgetMapped`.
