# The first `machine add` recorded a name that its server did not know

**Who found it.** Independent testing of machine changes.

**How it showed.** The URL had IP addresses, `--machines` had host names, and one machine was catching up. The command succeeded. At its next start, that machine served nothing.

**Cause.** The command asked only the machines of current replicas for their names, and took the URL's for the others.

**Fix.** It asks every machine, and refuses a remaining machine whose server has another name than the table. A server also [finds itself](start-without-name-service-never-serves.md) in a table that was recorded with the mistake.

**Test.** `tests/regressions/machines/other_name_in_url_orphans_machine.py`.

**Cost.** None.
