# `upgrade --base-checksums` checksummed the damage of a primary

**Who found it.** It was a lead from reading the code, and a script confirmed it.

**How it showed.** One bit of a base file was flipped in a running primary. After the upgrade, a read returned the wrong byte without an error, although the backup was intact.

**Cause.** The upgrade reads the image through the primary, which verified no read.

**Fix.** A primary [verifies each read for which hosts may have no checksum](../servers/page-repair.md), which includes the base image. Running the page repair before the upgrade was the first plan.
That would have left the time between the two, and every other reader of such an image.

**Test.** `tests/regressions/servers/base_checksums_cover_damage_of_primary.py`, which fails with version 1.2.0.
