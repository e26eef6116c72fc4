# A founding that could not write its client configuration could not be repeated

**Found by** a tester (a model), 3 times of 3. It breaks U2.

**How it showed.** `site init --write-config` with a path that could not be written failed. The repeat, with a good path, said that the data folder held an earlier site of that name.

**Cause.** `found::init` made the catalog and labelled the data folder before it wrote the configuration. The repeat made another authority, which the label refused.

**Fix.** `site init`, with or without `--backup`, writes a trial file beside the configuration before it makes a catalog.

**Options that lost.** Writing the authority's file first would overwrite that of an earlier site, if the founding were then refused. Taking up the catalog that is there would let a first node whose folder was lost issue itself an admin credential.

**Left.** A founding that is killed among its last writes is still refused at the repeat. The message names the step that ends this, which is to empty the data folder or to remove the credential. The site holds nothing yet.

**Cost.** One more small synced file at a founding.

**Test.** `cases/disks/promise-failed-founding-cannot-be-repeated.py`.
