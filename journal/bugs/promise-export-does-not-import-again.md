# Some exports did not import again

Found by the tester "clients", a model. An export left out `sector_size = 512` where the import needs it, and a VM named `flock.toml` could not be exported.

**Cause.** Only 4,096 was ever written, and a VM's folder lies beside the flock file.

**Fix.** The flock file always states `sector_size`. That VM's folder is `_flock.toml`, which no name can be.

**Test.** `an_export_imports_again_whatever_its_names_and_sectors` in `crates/flockshift/tests/cluster/import_downloads.rs`. It was not run without the fix, but the script that it replaces failed on 0.6.0.

**Cost.** None.

<!-- area: disks -->
