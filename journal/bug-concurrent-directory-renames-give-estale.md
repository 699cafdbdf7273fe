# A rename beside other hosts' directory moves gives ESTALE (open)

**Who found it.** Repeating the recorded histories at a load of about 150, after the case of a single thread was fixed.

**How it showed.** In 3 of 57 histories, one rename gave ESTALE: of a nested directory, of a directory to another parent, and of a new file onto a name that another host had just renamed.

**Cause.** Not established. By reading, the kernel repeats a call once, and a lookup in that repetition can again fail to move a directory's entry while another local rename holds the lock.

**Failed attempt.** Six processes on three remote hosts moved four directories into each other for 10 s. None of 5 runs showed it, so there is no script. [A later fix](bug-rename-onto-moved-directory-gives-estale.md) may cover some cases, but these histories were not repeated with it.

**Test.** None. `tests/history/checker.py` excuses this error by the name of this page. It did so before for renames, and now also for the rename of a new file. Nobody else has reviewed that.
