# Write-zeroes with `NO_HOLE` set no space aside

**Cause.** Nothing is overwritten in place, so no reservation is enough. On nodes of 256 MiB, zeroing 320 MiB succeeded, and a write at 145 MiB then got `ENOSPC`.

**Fix.** The flag is refused with `ENOTSUP`, [unless the site has room for the whole disk](promise-write-zeroes-with-no-hole-is-refused.md). [The journal](../true-reports.md) has the options.

**Test.** The case of this name, and `zeroing_works_though_no_space_can_be_set_aside`.
