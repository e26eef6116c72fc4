# Sound downloads were called damaged

Found by the tester "reports", a model. A gzip file with padding or a signature after it, and a zip in Deflate64, were refused as "damaged, cut short or not what its name says".

**Cause.** The gzip decoder took any later byte for another member. The zip library was built without Deflate64, and every error of a kind that was not listed counted as damage.

**Fix.** Zero padding and Deflate64 import. Other trailing bytes, and zip methods that are not built in, are refused with that cause.

**Test.** `a_sound_download_is_not_called_damaged` in `crates/image/tests/images.rs`. It fails without the fix.

**Not chosen.** Ignoring any trailing bytes, as `gzip -d` does with a warning. A second member with a damaged header looks the same, and the disk would import short.

**Cost.** A signed gzip file must still be unpacked by hand.

<!-- area: storage -->
