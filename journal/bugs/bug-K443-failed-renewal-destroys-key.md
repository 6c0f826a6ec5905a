# K443: a failed `create-credentials` destroyed a host's key

- **Found by** a developer (a model), who reproduced a lead.
- **How it showed.** With a `ca.key` that does not match `ca.crt`, the script failed after it had replaced `host.key`, which then no longer matched `host.crt`.
  An invalid host name or address failed a run that had already renewed the hosts before it.
- **Cause.** OpenSSL writes the new key before it checks its other inputs, and the script gave it the final paths.
- **Fix.** The script creates all files in a hidden subdirectory, and renames them once every host has succeeded.
- **Limit.** SIGKILL, a power loss or an I/O error between two renames can leave a mismatched pair. A rerun repairs it.
- **Cost.** None.
- **Tests.** `test_mismatched_authority_key_changes_nothing`, `test_invalid_later_host_changes_nothing` and `test_renewal_replaces_only_key_and_certificate`.

## Retest

An independent tester (a model): On 8b9869ab, renewals, duplicate and IPv6 hosts and symbolic links worked, and failed runs left no file. A dangling link named `ca.key` is now replaced instead of followed.
