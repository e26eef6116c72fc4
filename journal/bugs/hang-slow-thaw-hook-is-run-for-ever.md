# A guest's slow thaw hook was run for ever

Found by a model that read QEMU's guest agent. It runs the hook at every thaw, even with nothing frozen, and answers only when the hook has ended.

**Cause.** The host gave the answer 5 s, and then asked again.

**Fix.** A mark in the launch's folder says that a thaw was sent. From then on the status `thawed` ends the matter. The first thaw is always sent, since a guest
with no file system to freeze reports `thawed` though its hook has stopped its database.

**Test.** The case of this name.
