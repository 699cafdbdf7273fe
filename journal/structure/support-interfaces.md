# Operations for one front end are not in the public API

**Problem.** `FileSystem` had 61 methods and `File` 25. Eighteen of them served only the FUSE front
end, and six only export and import. No document or example showed those, but a user of the library
had to read past them, and each change to one recompiled everything that includes
`poolfs/file_system.h`.

**Options.**

| Option | Outcome |
|---|---|
| Subclasses of `FileSystem` and `File` | `FileSystem::open()` returns a `File` by value, so each call would need a conversion |
| A view class for each pair, as in `MountFile(file).set_closing(...)` | Four classes, and a temporary at each call |
| Static functions of two friend classes | Chosen. One header for each user, and no state |

**Result.** `MountSupport` is in `src/fs/mount_support.h`, and `TransferSupport` in
`src/fs/transfer_support.h`. Neither is installed, and `scripts/check-layers` lets only its front
end include each. The definitions stay in the files of their operations.

The calls that match a system call, such as `make_node` and `set_lock`, stay public, although only
the mount uses them in this repository.
