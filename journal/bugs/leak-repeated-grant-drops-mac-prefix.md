# Repeating a grant dropped its MAC prefix

Found by reading. `network grant` with no `--mac-prefix` set the empty prefix, which lets a project's guests send from any address.

**Fix.** A value that is left out stays, in the API too. The empty text takes a limit away.

**Test.** The case of this name.
