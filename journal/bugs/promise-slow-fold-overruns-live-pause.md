# A slow fold kept a live move's guests paused

Known from reading the code, and shown by a model that delayed a storage node's syncs just as the pause began.

**Cause.** The fold of the last writes had no deadline, in the belief that the guests could go on nowhere without it. Nor had the last question to the destination.

**Fix.** Both end with `--max-pause`. The source needs no fold, since its next attachment takes the journal over. The host drops its own fold once the launch that resumes the guest is waiting.

**Test.** The case of this name. The deadline of the question has none.

**Cost.** Such a move fails, as it did after the longer pause.
