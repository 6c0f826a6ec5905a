# K363: a working coordinator had the state `certificate_fault`

- **Found by** an independent tester (a model). It is a regression of the fix of K143.
- **How it showed.** `node.host` was a short name, and the certificate and `coordinator.ID.address` had the full name.
- **Cause.** The check used `node.host`, but peers call a coordinator by its address.
- **Fix.** A coordinator checks the host of that address.
- **Test.** `NodeConfigTest.advertisedHostOfACoordinatorIgnoresNodeHost`. In the rerun the coordinator was `live`.

## Retest

An independent tester (a model): On cd603f6c, the script showed the coordinator as `live`.
