# Reading other image formats

imago reads plain qcow2 in process, but not zstd or extended-L2 qcow2, nor sparse VMDK, so it would
have been a fast path with `qemu-nbd` behind it. NBD sources were needed anyway. I built only the
`qemu-nbd` path and measured what the fast path could have saved: a 1.1 GB database VM took 3.3 s as
raw and 4.2 s as qcow2, and a compressed base 2.5 s, the same as `qemu-img convert` takes to unpack
it. One run each. That did not pay for a second reader.

Content never picks the format, since a guest can write a qcow2 header into its raw disk. Treating
every unknown extension as raw would be safe too, but cloud images are qcow2 files named `.img`, and
would import as an unbootable disk without a word. So a known signature under an unknown extension
stops the import and asks.

Stating the top layer's format is not enough: QEMU probes a backing file whose overlay does not
record a format. The chain is therefore walked with `qemu-img info`, one layer at a time, first.

libvirt 9.0's validator rejects `<reconnect>` on an NBD source, and no newer libvirt was at hand.
That one element follows the example in the libvirt patch that added it, and the test validates it
only where libvirt is 9.2 or later. The rest of the XML is validated everywhere.

## Images that were misread

QEMU reads what lies past the end of a file as zeros, so a half-copied qcow2 or VMDK imported as whole. Each layer now passes
`qemu-img check`. That does not cover VHD, or a flat extent, so the import also compares each extent's length, and each
offset in `qemu-img map`, with the file's size. A raw file that is cut short cannot be told from a smaller disk.

A compressed download or an archive imported as a raw disk of its packed bytes. They are now unpacked by libraries into a
sparse temporary file, as their extensions say from the outside in. Streaming would save that space, but qcow2 and VMDK need
random access. The rule that content never picks the format stands: a signature under a plain name only stops the import, and
that now includes a fixed VHD's footer. An image from an archive may name no file outside it, since its author is a stranger.

QEMU looks for a qcow2's relative data file in its current folder, so one VM could get another's data. Its tools now run in
the image's folder.

A GPT header at byte 4,096 and none at 512 means 4,096-byte sectors. A guest writes those bytes, so they only stop the import
until the flock file states `sector_size`.
