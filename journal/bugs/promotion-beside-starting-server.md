# A forced promotion could outrank a server that was still starting

Found by reviewing [the content checksum](damaged-primary-overwrites-intact-backup.md). A server now reads its whole file before it answers. An operator who started both servers and ran
`promote --force` at once could therefore promote the older file, which would then overwrite the later one.

`promote` now refuses, also with `--force`, while a replica's port accepts connections and does not answer.

Cost: a paused server must be stopped first, as the manual already required.

Test: `TwoFailuresTest.ForcedPromotionRefusesWhileALaterServerIsSilent`, in which a pause stands for the long start.
