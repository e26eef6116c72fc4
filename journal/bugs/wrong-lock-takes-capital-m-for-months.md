# `lock --until 10M` locked for ten months

**Found by** the tester of public reports (a model).

**Cause.** The library that reads lengths of time takes `M` for months. Other backup programs take it for minutes.

**Fix.** Every option that takes a length refuses `M`.

**Cost.** A script that wrote `M` must write `months`.

**Test.** The case of this name.
