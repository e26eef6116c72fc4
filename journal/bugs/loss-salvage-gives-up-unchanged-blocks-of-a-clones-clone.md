# A salvage gave up the unchanged blocks of a clone's clone

**Found by** a tester (a model).

**How it showed.** 600 blocks had changed, and all 5,544 others became holes, though the destination held the first clone's origin.

**Cause.** Bases and templates were looked for one step back only.

**Fix.** A cargo also offers what up to eight ancestors were made from. The line ends at one that has been deleted.

**Test.** The case of this name.
