# A repeated `import --update` sent everything again

Found by a tester, a model. After an interruption at 270 of 384 MiB, the same command sent 349 MiB.

**Cause.** An update stores a span as changes to its earlier leaf. The client offers the leaf that it cut, which the site never stored, so nothing was found.

**Fix.** The catalog notes which stored leaf has the bytes of which offered one, for each project. On a hit the site checks that it has every chunk of that leaf.
The repeat now sends 116 MiB.

**What lost.** Storing the offered chunks too: up to sixteen times the garbage. A table in each API node: the repeat's requests go to any node.

**Test.** The case of this name.

**Cost.** A catalog read and a write for each request of an update that has changed spans; not measured. The notes share 131,072 slots and last
12 hours. Spans whose slots collide are sent again, an expected one in eleven for 100 GiB of changed spans.
