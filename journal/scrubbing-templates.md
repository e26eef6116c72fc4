# Scrubbing templates

## The problem

A map keeps the whole chunk around an overwritten block, and the whole leaf under a patch. An export grants every chunk that the map names.
Within a project that gives away nothing. A template is the one way in which a map passes to another project, and a tester (a model) read two erased keys through it.

## Options

None was timed. They differ in what must be read.

| Option | Verdict |
|---|---|
| Blank the hidden blocks in an export's replies | The client checks each chunk against its fingerprint, so the protocol would change |
| Scrub at every export | Each backup of a used disk would rewrite it, for the sake of the few flocks that come from templates |
| Cut each touched span afresh, as an import would | It reads 4 MiB for one overwritten block, and so nearly all of a used disk |
| **Merge the patches, and give each part of a chunk a chunk of its own** | Chosen. It reads only the chunks that are used in part, and shares all others with the snapshot |

The result is a pure function of the root, so two sites that publish one snapshot still get the same template.

## Templates that exist already

Each record says whether it has been scrubbed, and a launch scrubs one that has not. A background job would spare that launch the wait, but the launch would need the check all the same.

A flock that 0.10.0 made from a template has the old map, and does not record where it came from. Its project could read those bytes all along, so the changelog says to replace any key that was erased from such a template.

## The request's id

A change counts as done from its first commit, and opening the hold for the new chunks is one. So the scrub runs before the request's id is looked at, and a repeat of a finished request is stopped by the name that is already taken, and then gets the first answer.
