# `poolfs run` made a correct program fail under Valgrind

**Who found it.** Independent testing of the clients. Version 1.1 had it too.

**How it showed.** `valgrind --error-exitcode=9` exited with 9, and reported an `rt_sigprocmask` on unaddressable bytes for each call with a path.

**Cause.** To return EFAULT instead of crashing, the library probes the first bytes of a path's page with an invalid `rt_sigprocmask`. They need not belong to any allocation.

**Fix.** The library serves no call if `LD_PRELOAD` names Valgrind's core library. Probing the path itself would still read past its end, and print a warning for the invalid argument.

**First fix, incomplete.** Independent testing found that the constructors of the program's libraries run before that check. The library now serves no call before its own constructor.

**Cost.** Such a program, and such constructors, use only the mount.

**Test.** `connectors/run_fails_correct_program_under_valgrind` and `connectors/run_fails_library_constructor_under_valgrind`.
