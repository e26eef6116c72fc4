# A mistyped `api_address` could not be corrected

Found by a tester, a model, in [taking the link role without a restart](hang-site-of-three-nodes-cannot-replace-its-link-node.md). The voter served under the wrong name, and could not be restarted.

**Cause.** It checked only that it could bind the address, and any name binds every interface.

**Fix.** It refuses a name that it cannot look up, and a loopback address unless its own is one. It logs that and reads the file again.

**Not tried.** Following changes of the address once the role is taken. So a wrong name that does resolve is still taken, and clients must then be made to resolve it to that node.

**Test.** The case of this name. It does not try the loopback address.

**Cost.** A name that only clients can look up cannot be given this way.
