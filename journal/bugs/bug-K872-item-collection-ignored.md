# K872: An item's own collection was ignored below another one

- **Found by** an independent tester (a model), before release.
- **How it showed.** 100 was stored for 1.
- **Cause.** The collection that linked to the item was taken as its own.
- **Fix.** `StacCollections` goes by the item's `collection` id and link first.
- **Cost.** One request for each further collection.
- **Tests.** `ListingsTest.takesDefinitionFromCollectionThatItemNames`.
