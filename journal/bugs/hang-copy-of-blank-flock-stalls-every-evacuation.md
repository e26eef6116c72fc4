# The copy of a blank flock stalled every evacuation of its source

A tester (a model) met it under load. The needs of 0.9.0 had brought it in.

**How it showed.** While a flock with no data was being sent, each evacuation was `stalled` with `"" is not a valid name`.

**Cause.** The destination listed that transfer as a want with no maps, which is how a salvage by 0.8.0 looks. It also named the flock without its project.

**Fix.** A transfer that brings no data wants nothing, and every want names its flock in full.

**Test.** The case of this name.
