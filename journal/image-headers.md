# Checking an image against its own headers

QEMU decodes every image format for the import, and is forgiving in ways that suit a running guest. It reads past the
end of a file as zeros, skips lines of a VMDK's descriptor, and may size a VHD by its geometry. Four bugs came of believing it.

| Option | Verdict |
|---|---|
| More of `qemu-img check` and `map` | Lost. A table that reads as zeros is a valid table of holes, and the map says neither which extent nor, for VHDX, which offset |
| A filter under QEMU that fails reads past the end | Lost. QEMU's block layer pads such reads before any filter or server sees them |
| Our own reader for each format | Lost. It is five decoders to get right, with compression and chains |
| **Read only the tables, and let QEMU read the data** | Chosen. `source/headers` has a short function for each format, which can only refuse |

The check knows where tables and grains lie, and nothing of their contents. It does not cover the tables of VDI and of
VMware's SEsparse, which lie ahead of all data, so that the map shows a cut. None of the losing options was built.
