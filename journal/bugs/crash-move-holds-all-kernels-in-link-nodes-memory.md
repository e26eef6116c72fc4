# A move held all its kernels in a link node's memory

Found by the `crashes` tester, a model.

**How it showed.** Twenty initrds of 96 MiB took a link node to 2.5 GiB. Under a memory limit each node that took the job over died, and the catalog lost its majority.

**Cause.** `prepare` read every kernel and initrd whole and at once, only to have them fetched. Hosts did the same.

**Fix.** The link node asks for their chunks in parts and reads none. A host writes each file in parts, and warms four files at a time.

**Test.** `cases/moves/crash-move-holds-all-kernels-in-link-nodes-memory.py`.

**Cost.** At most 256 MiB of kernels are asked for at a time. Not measured.
