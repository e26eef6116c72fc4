# An evacuation was done while its site was the only way to fill holes

Found by a tester (a model) of the [needs](../needs.md). The site was switched off while it was still fetching, from its own source, what a third site lacked.

**Cause.** The evacuation waited only while the stand-in was fuller than the third site's root.

**Fix.** It also waits while the holes' source is paired, or another site answers, until a pass gains nothing from them.

**Test.** `cases/homes/wrong-evacuation-of-middle-site-is-done-while-it-relays.py`.

**Cost.** A first source that is lost must be given up with `site unpair --force` before such an evacuation ends.
