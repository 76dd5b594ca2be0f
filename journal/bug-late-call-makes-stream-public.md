# A late call made a private stream public

**Found by** an independent, model-run test of the site's API. A proxy delivered an abandoned `{"private": false}` after a confirmed `{"private": true}`, and the stream played unsigned.

**Cause.** `Bitlark-If-Version` was optional for every call. [The proof](late-calls-behind-a-proxy.md) that this is harmless considered only keys and takedowns.

**Fix.** A call that makes a stream public gets 428 without the version, and the problem has the current one. No other call lifts a restriction: a late request for a key creates one that nobody receives.

**Cost.** A site that calls the API without the Go client needs a second request. The black-box check's client now sends it.

**Test.** `TestStreamBecomesPublicOnlyWithItsVersion`.
