# A cutover mixes two overlays of a transient disk

**Found by** a tester (a model). The guest wrote C, A and B, and the flock had A alone.

**Cause.** libvirt deletes the overlay as the guest goes off. The last changes were read from a new one of the same name and size.

**Fix.** A domain with a transient disk is not shut down, and needs `--force`.

**Test.** The case of this name.
