# A slow status hook was killed before its limit

**Found by** a tester (a model) of clients and connectors.

**How it showed.** A hook that takes 7 s of its 10 made a second `stop` fail.

**Cause.** Its clock ran while it waited for an earlier hook of the VM.

**Fix.** Every hook's limit starts with its turn, as a start hook's did.

**Test.** `cases/guests/promise-slow-status-hook-is-killed-early.py`.

**Cost.** One look can take twice the limit.
