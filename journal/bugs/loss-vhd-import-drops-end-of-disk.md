# A VHD lost the end of its disk

Found by the tester "clients", a model. A 64 MiB VHD from VirtualBox or Azure imported 53,248 bytes short, with status 0.

**Cause.** For makers that it does not know, QEMU takes a VHD's size from its cylinders, heads and sectors, which round down.

**Fix.** Every call of `qemu-img` and `qemu-nbd` gets its options from `image_options`, which sets `force_size_calc=current_size` at the VHD's depth in the chain. A fixed VHD must be as long as its footer says.

**Test.** `a_vhd_has_the_size_in_its_footer_whoever_made_it` in `crates/image/tests/images.rs`, also under two overlays. It fails without the fix.

**Not chosen.** Refusing such files. The manual promises that a VHD imports.

**Cost.** A VHD from such a maker now imports slightly larger than it did.

<!-- area: disks -->
