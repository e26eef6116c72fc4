# A drain during a live move failed with QEMU's own words

Suspected by a tester, a model. The drain said "Bitmap 'anchor' is currently in use by another operation".

**Cause and fix.** As for [the variables that this lost](loss-uefi-variables-when-drain-meets-live-move.md). It now says that another job is moving the guest, and to wait for that or cancel it.

**Test.** `cases/guests/wrong-drain-during-live-move-gives-raw-error.py`.
