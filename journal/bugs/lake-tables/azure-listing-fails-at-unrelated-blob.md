# On Azure, one blob with `//` in its name failed the listing of its directory

**Found by** an independent tester (a model), on Azurite.

**Symptom.** With the blob `exports/_logs//run.txt`, the listing of `exports` and its `add-files` got 503.

**Cause.** `object_store` converts each name of a page to a path, and fails the page at the first invalid one. It also reports the marker `a/` as the blob `a`.

**Fix.** The HTTP layer parses the page before the library does, as it already did for S3. Names that are no paths are skipped.

**Cost.** A second definition of the listing's XML. It was not run against Azure itself.

**Test.** `listing_skips_the_names_that_are_no_paths` in `crates/vlake-storage/tests/azure_requests.rs`.
