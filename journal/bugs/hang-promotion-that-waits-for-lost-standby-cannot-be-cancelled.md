# A promotion that waited for a lost third site with a copy could not be ended

Found by the model that wrote [the canvass](../canvass.md).

**Cause.** Such a site may have been promoted too, so the job must wait for it. It refused every cancel.

**Fix.** Once each paired site has been told, `job cancel` ends the job as `failed`. Their notices still fence the third site if it returns.

**Test.** The case of this name. **Cost.** None.
