# The shipped nginx settings logged tokens and signatures

**Found by** an independent, model-run test of the connectors, at 074a7c2.

**How it showed.** With one directory node down, nginx's error log had viewers' whole URLs.

**Cause.** `deploy/nginx.conf` silenced the error log only below `/ingest/`.

**Fix.** The whole `server` block silences it. The cost is that nginx no longer logs a failed directory node; `bitlark status` and the alerts show that.

**Test.** `TestProxiesLogNoCredentialOfAFailedAttempt`, for nginx and HAProxy.
