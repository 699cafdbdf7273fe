# A token from a pipe failed `import`

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `--token-file <(...)` gave "a token must have 16 to 4096 bytes".

**Cause.** The command opens the pool twice, and read the file each time.

**Fix.** `read_token()` keeps the content of a pipe for the life of the process, which covers every command.

**Test.** `tests/regressions/operations/token_from_pipe_fails_commands.py`.
