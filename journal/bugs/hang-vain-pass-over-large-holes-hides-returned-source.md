# A vain pass over large holes hid a source that had returned

A tester (a model) found it with a sparse disk of 4 TiB.

**How it showed.** A minute after the source was back, nothing had filled.

**Cause.** A pass keeps the list of sites that it began with, and takes minutes over a million spans.

**Fix.** The sites are asked again meanwhile, and the pass starts over once another answers.

**Test.** The case of this name.
