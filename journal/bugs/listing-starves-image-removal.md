# `ls -l` of the parent directory prevented the removal of an image

**Who found it.** Independent testing of images. It was in no release.

**How it showed.** Four hosts listed `images` every 0.5 s. `image remove --idle 3s` reached its timeout of 45 s in 3 of 3 runs.

**Cause.** A removal needs an instant at which no mount holds the image. A mount released it after the idle period, but the next LOOKUP held it for another whole period.

| Option | Outcome |
|---|---|
| Answer a lookup of a retiring image without a hold | Rejected. A bind mount or a working directory would get the root without a hold, and so no longer delay the removal |
| Refuse the lookup | Rejected. The retirement must change no result |
| Start no idle period at that lookup (chosen) | The mount remembers the images that it has released during their retirement. It releases such an image again within 250 ms, unless the image is in use |

**What remains.** A host that looks the name up without any pause holds the image nearly all the time.

**Test.** `tests/regressions/operations/listing_of_parent_delays_image_removal.py`.
