# UEFI variables of another size were silently not kept

Found by the tester "reports", a model. With a store of 128 KiB, or one padded to 4 MiB, the guest booted and set
variables, but none was stored. Other sizes hung the firmware.

**Cause.** Nothing compared the store with the host's firmware, which looks for it at a fixed address and falls back on
memory.

**Fix.** `ability::firmware_fault` requires that code and store add up to the next power of two, as OVMF's builds do. It
runs before every boot, before a move, and where a live move lands, and its message gives both sizes.

**Not done.** Cutting a padded store to size at import. The importer cannot know which firmware the VM will meet.

**Test.** `ability::tests`, and `cases/guests/loss-uefi-variables-of-another-size.py` for the boot.

**Cost.** A VM that ran with such a store, and kept nothing, is now refused.
