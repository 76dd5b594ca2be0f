package segmentlog

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// histogram_quantile interpolates within a bucket, so a threshold inside one is exceeded by any value of that bucket.
func TestThresholdOfTheSlowDiskAlertIsABucketBound(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile(`bitlark_segmentlog_commit_seconds_bucket.* > ([0-9.]+)`).FindSubmatch(rules)
	if match == nil {
		t.Fatal("no alert compares a quantile of the commit time, expected one")
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(newMetrics(nil).commitSeconds)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	buckets := families[0].GetMetric()[0].GetHistogram().GetBucket()
	for _, bucket := range buckets {
		if strconv.FormatFloat(bucket.GetUpperBound(), 'f', -1, 64) == string(match[1]) {
			return
		}
	}
	t.Errorf("buckets = %v, expected one with the upper bound %s", buckets, match[1])
}
