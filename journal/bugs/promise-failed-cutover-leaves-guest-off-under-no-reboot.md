# A failed cutover leaves a guest off under `-no-reboot`

**Found by** a tester (a model). Its QEMU stayed in the state `shutdown`, and the import ended.

**Cause.** Under that option `system_reset` is one more shutdown.

**Fix.** If a reset leaves the state as it was, the option is turned off until the guest has read a disk. Putting it back at once ended QEMU, since SeaBIOS then resets once more.

**Test.** The case of this name.
