# A move went to hosts whose firmware did not fit

Found by the tester "reports", a model. The destination had the 2 MB build of OVMF. The move and its dry run passed, and
the guest never booted.

**Cause.** The destination's hosts were asked only whether the firmware's file exists.

**Fix.** They compare its size with the store's, as for [any boot](loss-uefi-variables-of-another-size.md).

**Test.** `ability::tests::names_what_is_missing_and_only_if_the_vm_needs_it`.

**Cost.** None.

`cases/guests/promise-move-ignores-other-firmware.py` runs the whole path.
