# A replaced daemon kept the listening socket

**Who found it.** Independent testing of the clients.

**How it showed.** Once its successor had stopped, requests hung, and a restart gave "Address already in use".

**Cause.** libmicrohttpd forbids closing a quiesced socket before the server stops.

**Fix.** `dup3()` replaces the socket by `/dev/null`, so that its number stays valid. The metrics endpoint does the same.

**Test.** `tests/regressions/connectors/retired_daemon_keeps_listener.py`.
