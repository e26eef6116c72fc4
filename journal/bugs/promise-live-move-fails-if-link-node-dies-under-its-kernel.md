# A live move failed if a link node died while its kernel was crossing

`memory_waits_out_a_cut_link_and_dead_link_nodes` showed it once, on a loaded machine. The guest's move ended with "cannot load a kernel or initrd".

**Cause.** The first batch of memory starts the destination's QEMU if nothing has yet. Any error there was final, also a broken stream.

**Fix.** The destination tries a kernel again while the other site is out of reach, until its berth is given up.

**Test.** `a_kernel_is_read_again_only_while_its_site_is_out_of_reach`. The one that showed it rarely meets the moment. Three cases were tried that killed link nodes during the move, once, for 12 s and 16 times over. None failed without the fix, so none was kept.

**Cost.** None.

<!-- area: moves -->
