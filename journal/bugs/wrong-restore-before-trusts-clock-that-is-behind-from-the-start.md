# `restore --before` trusted a clock that was behind from its start

**Found by** a tester (a model).

**Cause.** No date was out of order, and all link nodes agreed.

**Fix.** The client's clock is a witness. See [A clock that is wrong from its start](../clock-wrong-from-its-start.md).

**Test.** The case of this name.
