# go-cache took a damaged entry for an outage

**Who found it.** Independent testing of the clients, by reading.

**How it showed.** Each command that met one damaged entry went on without the shared cache, so none replaced it.

**Cause.** The listener gives 503 for both.

**Fix.** A status of a `GET` fails only that request. A failed `PUT`, or a request without a response, still ends the use of the listener.

**Test.** `tests/regressions/connectors/go_cache_takes_damaged_entry_for_outage.py`.
