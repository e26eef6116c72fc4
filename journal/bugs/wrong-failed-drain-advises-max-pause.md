# A failed drain advised `--max-pause`

Found by a model. A drain has no such option.

**Cause.** A drain shares its code and four of its messages with a live move.

**Fix.** A drain replaces that advice with its own: drain again, or stop and launch the flock. It goes by the text, since hosts send two of the messages.

**Test.** `a_failed_drain_advises_no_option_of_a_move`, which checks the wording and runs no drain.

**Cost.** None.

<!-- area: guests -->
