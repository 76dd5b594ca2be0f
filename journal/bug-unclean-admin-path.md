# `DELETE /v1/admin/streams//raid` took down the stream `raid`

**Found by** an independent, model-run test of access control, at 074a7c2.

**How it showed.** With any private stream in the cluster, a cancellation with an empty stream name was redirected to the takedown of the stream `raid`.

**Cause.** The check for unclean admin paths stood behind the privacy guard. That guard has a `ServeMux`, which cleans a path by a redirect.

**Fix.** The check is the outermost handler of every node's public listener. It cost nothing. A later model-run test passed it with `//v1/admin/streams//raid`, as a base URL that ends
in a slash gives, so it now also tests the prefix of the cleaned path.

**Test.** `TestUncleanAdminPathIsRejectedWithPrivateStreams`.
