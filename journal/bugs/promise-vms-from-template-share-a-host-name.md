# The VMs from a template share a host name

**Found by** a tester (a model). With a flock name of 63 letters, all three had one.

**Cause.** The name was cut at its end, where the VM's part is.

**Fix.** A name that is too long, or the same as another VM's, ends with eight digits of its VM's UUID.

**Test.** The case of this name.
