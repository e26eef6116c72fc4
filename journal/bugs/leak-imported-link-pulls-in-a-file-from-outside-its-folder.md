# An image that was itself a link was followed out of its folder

**Found by** reading.

**Cause.** Only the files that an image names were held to its folder. An unpacked upload can as well have a link in place of the image, the kernel or another file.

**Fix.** Such a link is refused, with its target, which the operator can name instead. Links in `/dev` and `/proc` are the machine's own, and are followed. So are links to folders, since nothing tells the operator's from a customer's.

**Test.** `an_image_that_is_a_link_leaves_its_folder_only_for_what_is_listed`.

<!-- area: disks -->
