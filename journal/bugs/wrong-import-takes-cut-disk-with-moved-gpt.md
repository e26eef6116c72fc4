# A cut disk whose GPT had moved its entries was imported

**Found by** a tester (a model).

**Cause.** Entries were sought only in the first 68 KiB.

**Fix.** They are read where the header says. A sound header whose entries lie past the end shows a cut too.

**Test.** The case of this name.
