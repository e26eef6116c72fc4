# An outage of the catalog filled the site with journals

Found by the tester `record`, a model. A disk that needed a segment while the catalog was down made another every 20 s,
each with its whole backlog. The site filled and stayed full.

**Cause.** When listing a segment failed, the writer began again with a new one. It could not discard the last, which
might have been listed.

**Fix.** It goes on trying to list the same segment.

**Test.** `a_writer_that_cannot_list_its_segment_makes_no_others`, in the disk crate.

**Cost.** None.

<!-- area: catalog -->
