# A refused body takes a gigabyte of a link node's memory

**Found by** a tester (a model). Two bodies of 19 MiB raised the peak by up to 2.2 GiB, and another project waited 10 s.

**Cause.** Each body was parsed whole into a tree of values, twice, on the threads that answer requests. A list of lists takes fifty times its length.

**Fix.** One pass over a large body adds up what it would take, and over 192 MiB is refused unparsed. The rest are parsed one at a time, off those threads, from each project in turn. Refusals quote at most 8 KiB. Postcard bodies had the same fault with empty items, and now have 2 MiB at most, apart from spans.

**Cost.** Large JSON bodies no longer use more than one core of a node.

**Test.** The case of this name.
