# An earlier site's catalog overruled the new one

Found by the operator tester, a model. A site was founded again under its old name. Two nodes joined with their old
disks, elected a leader of the old catalog, and the new site's snapshot was gone.

**Cause.** A folder's label named only the site and the node.

**Fix.** Each data folder holds its site's certificate in `authority.pem`, and `site init`, `node join` and `node run`
refuse a folder that holds another.

**Test.** `a_data_folder_serves_no_later_site_of_the_same_name`.

**Cost.** A folder of 0.6.0 gets the label at its node's first start, and is not protected before.

<!-- area: catalog -->
