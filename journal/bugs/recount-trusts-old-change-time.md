# A recount stored a wrong number of names

**Who found it.** The random simulation, after an unrelated change had shifted its schedules.

**How it showed.** A file with two names in a cache tree lost one, and then no longer counted for the tree's budget.

**Cause.** A recount trusted its walk if the file's change time preceded the walk. But a `link` had taken its timestamp, paused, and committed during the walk.

**Fix.** The first walk only records the change time of a file whose count differs. A second walk corrects the file if it still has that time.

**Test.** `RaceTest.RecountAndDelayedLink`.

**Cost.** A recount that finds such a file walks the tree twice.
