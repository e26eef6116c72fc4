# Projects shared a compression window

Found by reading the link's code (K92).

**How it showed.** A disk with the bytes that another had just sent, shifted by one, cost 457 link bytes where it otherwise costs 21,265. Time on a capped link tells that.

**Cause.** A lane is one zstd frame, and carries any job's pieces.

**Fix.** A transfer names its project, and the destination asks for a new frame whenever a lane passes to another. One with no project, such as a filling of holes, shares with none.

**Rejected.** A frame for each job would also part the flocks of one project, which gain most from each other.

**Cost.** Projects that alternate on one lane compress each piece alone. That was not measured.

**Test.** `what_another_project_has_just_sent_makes_no_piece_shorter`.

<!-- area: tenants -->
