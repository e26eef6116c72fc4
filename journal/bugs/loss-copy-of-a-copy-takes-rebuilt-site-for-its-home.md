# A site with a copy at second hand took a rebuilt site for the flock's home

This was thought to need two lost sites. It needed one, and no `--force` or `--replace`: a peaceful unpairing removes a witness just as well.

**Cause.** A term names its home, and only that home's partners knew its authority. A site that had never met it believed the rebuilt one, so a plain `promote` made a second writer.

**Fix.** A letter or an answer whose term may name a stranger carries the authorities that the sender knows under that name. The receiver stores them for the flock before the term, and a census counts them with its own partners.
For copies that earlier releases passed on, a plain `promote` is also refused if the last home knows nothing of the flock and was never restored.
That rule is not enough alone, since a rebuilt site can be sent a copy.

**Cost.** A home that deleted the flock and kept no record of it looks rebuilt, so that flock takes `--force`.

**Left.** An earlier release's copy at second hand has no authority with it. If no site that answers knew the lost home, and the rebuilt one has been restored or has heard of the flock, it is still believed.
