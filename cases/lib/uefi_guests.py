"""The tiny guest under UEFI, able to set firmware variables."""

from pathlib import Path

from real_guests import kernel_module, vm

# Each boot says whether the variable is there, and sets it.
SET_ONE = """
mount -t sysfs sys /sys; insmod /efivarfs.ko; mount -t efivarfs none /sys/firmware/efi/efivars
cd /sys/firmware/efi/efivars
echo "HAS $(ls | grep -c ^Probe)."
printf '\\007\\000\\000\\000a-value' > /value
dd if=/value of=Probe-12345678-1234-1234-1234-123456789abc 2> /dev/null && echo SET
echo ALL-DONE
"""


def uefi_vm(scratch: Path, script: str, variables: Path | str) -> str:
    """The flock file's entry for VM `a`, whose script can load /efivarfs.ko."""
    files, more = {"efivarfs.ko": kernel_module("efivarfs")}, f'firmware_vars = "{variables}"'
    return vm(scratch, "a", script=script, files=files, memory="256MiB", more=more)
