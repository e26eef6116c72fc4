# After a restore that lost a partner, `promote` needed `--force` even for newer flocks

A model found it by reading.

**Cause.** A restored site may have forgotten passing a flock to the partner that it then gave up. The census could not tell a flock that was made afterwards.

**Fix.** When a flock first leaves the site where it was made, that site notes the epochs of all restored sites that it knows. One that is still in that epoch has forgotten nothing of the flock.

**Test.** The case of this name. **Cost.** One small record for each such flock, where a site has been restored.
