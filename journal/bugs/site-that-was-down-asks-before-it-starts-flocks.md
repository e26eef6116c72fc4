# A site that was down starts shared flocks only on an answer or the operator's word

It guards the refusal of [asking after an outage](../asking-after-an-outage.md), and both ways out.

**Test.** The case of this name.
