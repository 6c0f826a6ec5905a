# K1106: while a STAC collection was absent, ingest stored raw counts

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** The scale was in the collection. While its link gave 404, or an error with status 200, `--skip-unchanged --replace` overwrote the scaled tile, without a warning.
- **Cause.** `StacCollections` took 404 for the absence of a collection, although the link states one, and took any JSON object for a collection.
- **Fix.** Both count as a collection that cannot be read, as 403 does. So does a STAC document of another type, which a second tester (a model) got from a redirect to the root catalog. An item without a collection id still falls back to the collection above it.
- **Cost.** An integer asset whose item has a dangling link, and which nothing else scales, needs `--scale 1`. Not changed: an item without a `collection` link takes nothing from a `parent` link.
- **Tests.** `ListingsTest.reportsLinkedCollectionThatIsAnotherDocument` and `ListingsTest.reportsLinkedCollectionThatCannotBeRead`. It replaces a test that expected 404 to be silent.
