# K1280: a redirect to a signed URL without `.tif` lost the sidecars

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** `/latest.tif` redirected to `/store/scene?X-Amz-Signature=1`, whose sidecar had a scale. The image was stored unscaled, without a warning.
- **Cause.** `HttpStore` kept a signed target only if it had an image's name, and `SidecarLookup` took any query of another name for a request to a service.
- **Fix.** The last target counts whatever its name. A query that is only a signature is no request to a service, so sidecars are requested beside it.
- **Cost.** Three or four more requests per such image. Where the signature is valid for one object, or the query has further parameters, the image gets the warning of [K950](bug-K950-hidden-sidecar.md).
- **Test.** `test_finds_sidecar_beside_a_signed_redirect_without_a_suffix`.
