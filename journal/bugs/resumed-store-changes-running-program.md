# A resumed host's store changed a running program

**Who found it.** Independent testing under faults, in 6 of 6 runs.

**How it showed.** A host stored into a mapping of a program, and was paused beyond its lease. Another host started the program. The first one resumed and saved its store, and its `msync` succeeded.
A pause of 1.5 s sufficed for a writer that [went on storing after a rename](stopped-linker-blocks-program.md).

**Cause.** The write-back was the one transaction that changed content without `check_program_change`. So the safety of a running program rested on the writer's mark, which the daemon sets and flags from guesses about the last `close`.

**Fix.** The write-back makes that check too. It gives ETXTBSY, the stores are discarded, and `msync`, `close` or `rename` reports the error. The writer's mark now decides only who fails: the program's start or the store.

Two consequences needed handling:

- A host removes its execution mark just after the exit. So the write-back repeats for 2 s like a `write`. Only the first refused WRITE does, or a mapping with 100 dirty ranges would take 200 s.
- The check clears the flag that says that the writer has closed a descriptor. A later `close` of a handle with a fault therefore announces itself again, which costs one commit.

**Rejected.** Refusing the fault instead. A load must succeed while another host runs the program, and a store into a cached page has no fault.

**Cost.** The write-back of a file with an execute bit adds its first lock record to the write set. Not timed.

**Tests.** `store_before_pause_changes_running_program` and `paused_linker_with_later_store_changes_running_program`, in `tests/regressions/mount/`.
