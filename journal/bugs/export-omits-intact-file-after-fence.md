# `export` omitted an intact file after a fence

**Who found it.** Independent testing of backups.

**How it showed.** A remote export was fenced and rejoined. It omitted one unchanged file, with exit status 1.

**Cause.** A write whose outcome is unknown gives EIO, which counted as damage.

**Fix.** A file gets six attempts after EIO. So a damaged file is read six times.

**Failed.** One further attempt of the read alone still omitted a file in the test, which fences five times in a row.

**Test.** `regressions/operations/export_omits_intact_file_after_fence`.
