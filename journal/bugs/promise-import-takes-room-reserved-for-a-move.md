# Imports took the room that a move had reserved

A tester (a model) found it.

**How it showed.** Imports filled a site while an admitted move was arriving, and the move stalled.

**Cause.** An import asked whether zero more bytes would fit, which they always did.

**Fix.** It asks for one byte whenever anything is reserved.

**Test.** The case of this name.

**Cost.** None.
