# K321: a removed coordinator was shown as live once its address was reused

- **Found by** an independent tester (a model) as a lead; a developer (a model) reproduced it.
- **How it showed.** After a coordinator was removed and one with a new id was added at its address, the status listed four live coordinators.
- **Cause.** The leader probes those in its configuration file too, and did not check who answered.
- **Fix.** The probe names the expected id, and a coordinator with another id rejects it.
- **Test.** `HttpApiTest.removedCoordinatorWhoseAddressIsReusedIsNotListed`.
- **Rerun.** The same steps on a cluster list three.

## Retest

An independent tester (a model): On 8f3705ca, a new id at the address of a removed coordinator gave a status of three coordinators, also after a leader kill.
