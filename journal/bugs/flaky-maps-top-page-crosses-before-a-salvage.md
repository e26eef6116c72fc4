# A map's top page crossed before a case's salvage

Found by CI, where the set-up of `hang-vain-pass-over-large-holes-hides-returned-source` failed once.

**Cause.** The case needs a disk of which no page has come, and a cap of 8 kbit/s lets one piece through every 2 s. With its pause varied from 2 to 4.2 s, the top page crossed in one run of six. The product was right.

**Fix.** The case then sets up new sites, up to four times. Its trial and limits are as they were, and a verdict is never repeated.

<!-- area: moves -->
