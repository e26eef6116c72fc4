# Domain XML is edited by a parser

## The problem

The packaged hooks changed the operator's template with `sed`, which knows no comments. A `<filterref>` that was commented out lifted the card's address filter, and a commented
`<qemu:commandline>` swallowed the agent's monitor, so that no `stop` could find the domain. Models found both. Attributes over two lines, another prefix for QEMU's namespace and `<qemu:commandline/>` were of the same kind.

## Options

| Option | Verdict |
|---|---|
| Strip comments, and keep `sed` | It mends the two cases, and not the kind |
| `virt-xml` or `xmlstarlet` | One more package on every host, and the rules would stay in a shell script with no unit tests |
| A tree that is written out again (`xmltree`, `xot`) | Whatever the library does not model may change, in text that is the operator's |
| **`roxmltree` finds the places, and text is spliced in there** | Chosen. The rest stays byte for byte. The splicing takes about 60 lines |

The hooks still run `virsh`, and `flockshift libvirt domain`, `monitor` and `foreign-disks` do all that concerns XML. So no code in the program knows how to reach libvirt, and an operator's wrapper still chooses that.
A template that is not well formed now fails with its name, line and column. The disks are added even if it has no `@DISKS@`.

## Old machine types

QEMU's generation id needs DMA in fw_cfg, which `pc-i440fx-2.4` and earlier lack, so such a domain did not start.

| Option | Verdict |
|---|---|
| A list of old machine types | Distributions name their own, such as `pc-i440fx-rhel7.2.0`, and libvirt's capabilities do not say |
| Let the template decline the id | A guest that booted before would still fail until someone edits it |
| **Start again without it if QEMU gives that one reason** | Chosen. It costs such a guest one failed start of QEMU. Any other failure keeps the id, and is reported |
