# A wrong `api_address` that can be bound needs a restart

**Open.** It is what [the check of that address](hang-mistyped-api-address-cannot-be-corrected.md) leaves, and a model wrote the case.
A node takes the link role on a mistyped port, and stays there after its `node.toml` is corrected.

**Cause.** It reads the file again only until it has taken the role. No fix was tried.

**Way out.** Restart the node's service, or list the mistyped address in `urls`.

**Test.** The case of this name, which showed the bug in 10 runs of 10. Its control passes.
