# `BitlarkDiskSlow` fired at 150 ms

**Found by** an independent, model-run test of the operator's tools. With commits of 150 ms, the alert reported 508 ms, against a threshold of 500 ms.

**Cause.** The histogram had a bucket from 128 to 512 ms, and `histogram_quantile` interpolates within a bucket.

**Fix.** The threshold is a bound, with further ones at 250 ms and 1 s. The threshold of the other quantile alert, `BitlarkDeliveryLagging`, already was one.

**Test.** `TestThresholdOfTheSlowDiskAlertIsABucketBound`.

**No leak.** The same test saw `bitlark_ingest_observed_epochs` stay at 836 after all streams had retired. It watched for 540 s, and an assignment is kept for 630 s.
The seeded schedules that run until retirement require a count of 0.
