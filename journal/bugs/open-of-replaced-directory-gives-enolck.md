# `open` gave ENOLCK while a file replaced a directory

**Who found it.** Independent testing with recorded histories. Version 1.1 did not have it.

**How it showed.** One host replaced a directory by a file and back, and another host's `open` of that name gave ENOLCK within a second.

**Cause.** To lock the directory, the daemon finds its path and opens that. The open met the file, and got ENOTDIR. Only ESTALE or a rename of a directory made the daemon look again.

**Fix.** ENOTDIR does too. The next attempt finds that the directory has been removed.

**Cost.** None.

**Test.** `operations/open_of_directory_replaced_by_file_gives_enolck`.
