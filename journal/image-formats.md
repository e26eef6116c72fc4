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
