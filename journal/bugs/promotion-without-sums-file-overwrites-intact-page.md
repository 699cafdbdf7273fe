# Promoting a damaged file without its sums file overwrote the intact page

**How it showed.** The backup was stopped, a file was saved, and the primary was stopped. Its hidden sums file was left behind, as by `mv pool*`, and one bit of a table slot was flipped.
`promote --force`, which the log recommends, succeeded. An older file then gave ENOENT, and the join copied the damaged page over the intact one.

**Cause.** Without valid sums, the content checksum shows that the file is damaged, but marks no page. The promotion then stored the checksum of the damaged content.

**Options.**

| Option | Result |
|---|---|
| Take every differing page from the partner | It undoes the later changes |
| Mark every page that differs from the partner's | Each page with a later change becomes a lost page |
| Find the page whose sum in the partner, minus its sum here, equals the error of the content checksum | Right for one damaged page that has not changed since the partner stopped. With several pages it is a subset-sum problem. It needs an exchange of all sums before the first role, and was not built |
| Refuse the promotion | Chosen |

The message names three remedies. With the sums file back, the promotion repairs the page from the partner. `fsck --accept --force` accepts the damage explicitly. Removing the file discards its later changes.
The refusal does not depend on a running partner, because a stopped one would be overwritten by its next join.

**Test.** `DamagedPageTest.DamageWithoutASumsFileIsNotPromoted`.
