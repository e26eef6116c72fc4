# A template of the last release gives out what was erased

**Found by** reading. Scrubbing at publishing does nothing for templates that exist.

**Cause.** 0.10.0 shared the snapshot's map as it was.

**Fix.** A launch first scrubs a template that has not been. [The design](../scrubbing-templates.md) has the options.

**Cost.** That one launch waits for it.

**Test.** The case of this name.
