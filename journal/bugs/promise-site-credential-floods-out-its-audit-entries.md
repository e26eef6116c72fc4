# A credential of the whole site can flood its own entries out of the audit log

A developer, a model, noted it when [projects' floods were bounded](../audit-log.md). An operator deleted a
flock and then made 56,000 requests, after which `audit` no longer showed the deletion.

**Cause.** The log keeps about 50,000 entries, and only a project's credentials are held to a rate.

**Options.** A log of bounded size that takes requests at any rate must lose some, so one of these has to give.

| Option | Why not |
|---|---|
| Refuse past a rate, as for projects | The manual of 0.6.0 says that the site's own credentials have no such limit, and a provider's automation may rely on that. It would also let one runaway script lock out every admin |
| Keep a week whatever its size | Every voter holds the log in memory, so a read-only token could then stop the site |
| Drop refused requests first, or the commonest kind | It would pass the case, and not a flood of requests that are like the deed |

**Fix.** For a week, the trim spares the first and last entry of each credential on each path that was not refused. A read-only token adds none, and an operator only
as many as the flocks that it makes. Repeats between the two can still be flooded out, so the log may not name every snapshot that was deleted. Link nodes log each entry.

**Test.** The case of this name.
