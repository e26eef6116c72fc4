# A site that was back within 7 s ran a flock that was being failed over

The model of silence found it, and the manual listed it as a limit. East was down at the operator's word, and back behind a cut link a second later.

**Cause.** A gap of under 7 s was no outage, while west could not tell the cut from the death.

**Fix.** Every restart of all link nodes is an outage. See [the gate](../one-gate.md).

**Test.** The case of this name, and the search in `model/silence/model.rs`, which has lost its excuse.
