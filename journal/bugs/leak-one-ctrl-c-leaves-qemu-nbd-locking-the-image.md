# An interrupted import left `qemu-nbd` locking an image

Found by a tester, a model. About one in seven imports of VMDKs that got a Ctrl-C left a server running, and QEMU could not open that image.

**Cause.** The server exits when its first client leaves. The command could exit between starting one and connecting.

**Fix.** Before it exits, the command waits for the servers that are starting. They start outside the terminal's process group.

**Not chosen.** A signal at the parent's death, since Linux sends that when the starting thread ends, and those threads come and go.

**Test.** The case of this name. **Cost.** None. SIGKILL in that moment still leaves a server.
