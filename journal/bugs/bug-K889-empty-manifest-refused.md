# K889: an empty manifest was an error

- **Found by** a review (by a model) of the changes since 0.6.0.
- **How it showed.** `find -newer ... | kelvin ingest --manifest -` failed on a day without new files; 0.6.0 exits with 0.
- **Cause.** The fix of [K776](bug-K776-listing-ends-early.md) took an empty list for an incomplete one.
- **Fix.** An empty manifest has no sources, and changes nothing.
- **Cost.** A producer that fails without output is only seen in its own exit status.
- **Tests.** `ListingsTest.acceptsEmptyManifest`.
