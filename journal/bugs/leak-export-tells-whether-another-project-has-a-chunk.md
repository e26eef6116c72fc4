# An export tells whether another project has a chunk

A tester, a model, uploaded guesses at a secret block uncompressed, and exported them. The right one came back compressed.

**Cause.** The store keeps a chunk as its first uploader packed it, and exports gave it out that way.

**Fix.** For a credential that is limited to a project, the link node packs each chunk and page afresh.

**Not chosen.** Packing afresh on the way in. That leaves the chunks that are stored already, and those that another release's compressor packed.

**Cost.** Such an export has the link node decompress and compress all its data. That was not timed.

**Test.** The case of this name.
