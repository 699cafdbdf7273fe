# A reboot during a move left one copy for good

Found by independent testing of memory servers and partitions. During the second move of a rolling replacement, the partner returned without its files and with the new list.
The old machine kept the only copy, and nobody contacted it.

That machine had learned its partner's address, and kept a silent peer only while its replica ID was the partner's. The returning server has no ID at first, and closes its connections
once it has created its file. The table now keeps the latest partner's address until another replica is the partner.

Tests: `tests/regressions/servers/reboot_during_move_never_restores_redundancy.py`.
