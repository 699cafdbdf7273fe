# The unmount cleared the device number while lookups read it

**Who found it.** CI, under ThreadSanitizer. No release had it.

**How it showed.** The stage failed although every test passed: a daemon had written a report of a data race while it exited.

**Cause.** `KernelMount::unmount()` set its device number to 0, to run only once. The lookup that [protects mounts below a renamed directory](local-rename-detaches-submount.md) reads that number in request threads, which still run then.

**Wrong guess.** CI's summary named one failed test, which belonged to another stage, and that was first taken for the cause. The summary now lists sanitizer reports too.

**Fix.** The number is constant, and a separate flag marks the unmount.

**Cost.** None.

**Test.** The ThreadSanitizer stage of `.ci/run`.
