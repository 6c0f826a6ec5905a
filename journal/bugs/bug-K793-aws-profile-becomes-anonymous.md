# K793: an AWS profile that could not be resolved became an anonymous request

- **Found by** an independent tester (a model), on 1ea86df8.
- **How it showed.** With a role, a web identity, SSO, a misspelt name or a failing `credential_process`, the error was "403 AccessDenied (no credentials are set)".
- **Cause.** The SDK's modules `sts`, `sso` and `ssooidc` were missing, and every failure counted as "no credentials".
- **Fix.** They are included. `S3Credentials` is anonymous only if nothing is configured.
- **Cost.** A public bucket beside broken credentials needs `AWS_NO_SIGN_REQUEST=YES`. SSO was not tested.
- **Tests.** `LoginsTest`.
