# A resumed host's store changes a running program (open)

**Who found it.** Independent testing under faults, in 6 of 6 runs.

**How it shows.** A host stores into a mapping of a program, and is paused beyond its lease. Another host starts the program. The first one resumes and saves its store, and its `msync` succeeds.

**Cause.** The saving of a mapping's pages checks no writer's mark, and so does not learn that the program has been started. No fix has been tried.

**Test.** `mount/store_before_pause_changes_running_program` is an expected failure.
