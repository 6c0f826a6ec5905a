# K325: a misspelt state listed no queries

- **Found by** an independent tester (a model) as a lead; a developer (a model) reproduced it.
- **How it showed.** `GET /v1/queries?state=canceled` answered 200 with an empty list.
- **Cause.** The parameter was compared with each query's state, and never validated.
- **Fix.** An unknown state is 400, with the valid names. Parameters that the API does not define are still ignored.
- **Test.** `HttpApiTest.listOfQueriesRefusesAnUnknownState`.

## Retest

An independent tester (a model): On 11c081f0, five valid and five invalid states were answered correctly. An empty `state=` is 400 too.
