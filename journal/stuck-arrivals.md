# Damage in what is still arriving

An arriving state lacks chunks by design, so a [survey](lost-chunks.md) passes it over. If its source lacks one too, it never arrives.

**Decision.** A stall for what the source lacks is only the trigger. The job's runner then walks the maps of the states that wait for it, as far as they are here, and asks the source about what is absent.
A state is damaged if both sites are certain to lack one of its chunks. Neither is certain while a node that is down or given up may have it, nor is a restored source before its first `gc`.
The destination looks last, since a chunk may cross between the two looks. The other paired sites are then asked for those chunks.

The finding is a record of the job, which only `status` reads. The runner repeats the look while the record lasts.

| Option, none built | Why it lost |
|---|---|
| List every state of a job that is stalled so | One lost chunk, or a boot profile, would condemn clones that never need it, and the advice for damage is `rm` |
| Put them in the flock's record of damage | Each survey rewrites that record without them, also in 0.6.0, and each new entry voids every seal |
| Fail the job | Its hold keeps what the guests have written, and an import can still complete it |

**Limit.** A loss below a page that has yet to cross is seen only once that page has.
