# A canceled upload was saved without `ErrOutcomeUnknown`

**Found by** an independent, model-run test of the clients, in about 2 of 1,000 uploads that were canceled within 200 microseconds.

**Cause.** The publisher checked whether the whole body had been read, but the transport's goroutine outlives the cancellation and read the rest afterwards.

**Fix.** That check closes the body under the same lock, so a later read fails.

**Test.** `TestCanceledUploadWithoutUnknownOutcomeIsNeverCompleted`.
