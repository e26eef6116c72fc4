# `status` was healthy after every copy of a snapshot had gone back

**Found by** a model that studied the losses of 0.9.0. It had been a documented limit.

**Cause.** When owners restarted together the site voided its seals, but skipped the survey.

**Fix.** It [surveys then too](../survey-after-restarts.md), and is not healthy meanwhile.

**Test.** The case of this name.
