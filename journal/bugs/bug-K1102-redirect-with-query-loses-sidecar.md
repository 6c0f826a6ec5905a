# K1102: a redirect to a URL with a query lost the sidecars

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** `/latest.tif` redirected to `/2026/scene.tif?version=3`, whose sidecar had a scale. The image was stored unscaled, without a warning.
- **Cause.** `HttpStore` took every query for a signature, and so looked only beside the alias.
- **Fix.** Sidecars are requested beside each redirect target with an image's name. A signed target is omitted only if it has the directory and name of the URL that led to it, since that server signs the sidecars too.
- **Cost.** Three or four more requests per such image, and the warning of [K950](bug-K950-hidden-sidecar.md) where the target refuses them.
- **Tests.** `test_finds_sidecar_beside_a_redirect_with_a_query`.
- **A second tester (a model)** showed two more redirects. A signed target in a directory, behind a URL at the root, is now searched. An unsigned target with a query and no image's name is a request to a service, and gets the warning of K950: `test_redirect_hides_no_sidecar_silently`.
