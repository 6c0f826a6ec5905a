# K272: `skew_wall_clocks` failed after earlier runs on the same host

- **Found by** CI, once, on b5d0d9d3.
- **How it showed.** Before any fault, `faketime` exited with "sem_open: File exists".
- **Cause.** libfaketime names a semaphore in `/dev/shm` by its process id, and a killed node leaves it there. Each run has its own PID namespace, so the ids repeat.
- **Fix.** The scenario mounts its own `/dev/shm`. Its faults, load and assertions are unchanged.
- **Cost.** None.

## Retest

An independent tester (a model): by reading, the change only adds a mount in a private namespace, and the scenario is as strict.
