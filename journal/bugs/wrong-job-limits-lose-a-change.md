# Two `job limits` commands undid each other

Found by the tester `clients`, a model. One set the limit on moves and the other that on copies. Both succeeded, and one
limit kept its old value.

**Cause.** The limits were read and written in two transactions.

**Fix.** They are changed in one.

**Test.** The case of this name.

**Cost.** None.
