# `msync` gives a false EIO beside an extending truncation

**Who found it.** Independent testing under faults, before the release of e921b1d, which caused it.

**How it showed.** A store waited for the mapping lock, another process of its host extended the file by `truncate`, and another host appended. The store's `msync` gave EIO in 192 of 200 rounds, and in none before that commit. The content was right.

**Cause.** That commit made [every truncation wait for the READ](waiting-fault-blocks-open-and-locks.md). The READ then delivered the appended bytes beyond the kernel's size. By reading, the extension zeroed them in the page, and the daemon cannot distinguish such zeros from stores.

**Fix.** That wait is undone for a truncation that does not shorten the file.

**Cost.** Such a truncation can again wait in the kernel with the inode's lock. If the size then changes, the host's lock requests wait for the fault, as they did before e921b1d.

**Test.** `mount/truncation_beside_waiting_store_gives_eio`.
