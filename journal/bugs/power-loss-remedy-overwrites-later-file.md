# The remedy for two power losses overwrote the later file

Found by independent testing of the operator's tools. One machine lost power, hosts went on writing, and then its partner lost power. The operator accepted the earlier
file of their member and ran `promote --force`, as documented. Confirmed files were gone, and the later file was replaced.

A server reported every torn file with term 0, although its replica record was valid. So neither `status` nor `promote` could see that it was the later one.

It now reports the term of a torn file that `fsck --accept` would take. `promote` refuses, also with `--force`, while such a file is later than the one that it would select, and names both
remedies: accept it, or remove it. Accepting it automatically was rejected, since a torn file can hold wrong bytes and the other may be intact. The IDs stay hidden, so no automatic step uses the record.

The term on a disk is that of the page's last write-back. If both power losses fall between two of those, the files have the same term, and nothing shows which is later.

Tests: `tests/regressions/servers/power_loss_remedy_overwrites_later_file.py`, `TwoFailuresTest.ForcedPromotionRefusesToReplaceALaterTornFile`.
