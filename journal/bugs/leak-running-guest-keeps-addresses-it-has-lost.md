# A running guest kept addresses that its project had lost

Found by a model while it fixed [the unfiltered port](leak-guest-sends-from-another-projects-address.md). A filter that is set at the boot misses guests of the last release, and prefixes that pass to another project.

**Fix.** Each host follows the grants, finds a running QEMU's taps through `/proc`, and replaces their filters.

**Test.** The case of this name, which starts on the last release.

**Cost.** Two runs of `tc` for each card at a restart of the agent, and at each change of its grant.
