# A founding with a new folder as its configuration could not be repeated

**Found by** a tester (a model) of [the earlier fix](promise-failed-founding-cannot-be-repeated.md), 3 times of 3.

**Cause.** With `--write-config settings/`, the trial file beside that path could be written, but the path itself could not.

**Fix.** A path that ends in a slash is refused before there is a catalog. It costs nothing.

**Test.** The case of this name.
