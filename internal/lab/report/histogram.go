package report

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"bitlark.example/bitlark/internal/timing"
)

const (
	histogramUnit    = 100 * time.Microsecond
	histogramMaximum = time.Hour
)

// Histogram is a mergeable distribution of durations, some of which may be infinite. The zero
// value is empty and has three significant digits. It is not safe for concurrent use.
type Histogram struct {
	finite        *hdrhistogram.Histogram
	infiniteCount int64
	// isCoarse selects two significant digits, at a sixth of the memory.
	isCoarse bool
}

// RecordDuration adds count samples, clamped to [0, 1h].
func (h *Histogram) RecordDuration(duration time.Duration, count int64) {
	if h.finite == nil {
		digitCount := 3
		if h.isCoarse {
			digitCount = 2
		}
		h.finite = hdrhistogram.New(1, int64(histogramMaximum/histogramUnit), digitCount)
	}
	// RecordValues fails only for a value outside the range.
	_ = h.finite.RecordValues(int64(min(max(duration, 0), histogramMaximum)/histogramUnit), count)
}

// RecordInfinite adds one sample of something that never completed.
func (h *Histogram) RecordInfinite() { h.infiniteCount++ }

// MergeSamples adds the samples of other.
func (h *Histogram) MergeSamples(other *Histogram) {
	h.infiniteCount += other.infiniteCount
	switch {
	case other.finite == nil:
	case h.finite == nil:
		h.finite = hdrhistogram.Import(other.finite.Export())
	default:
		h.finite.Merge(other.finite)
	}
}

// GetCount returns the number of samples, infinite ones included.
func (h *Histogram) GetCount() int64 {
	if h.finite == nil {
		return h.infiniteCount
	}
	return h.finite.TotalCount() + h.infiniteCount
}

// ComputeQuantile returns the nearest-rank quantile, or 0 without samples.
func (h *Histogram) ComputeQuantile(quantile float64) Milliseconds {
	rank := float64(timing.ComputeRank(quantile, h.GetCount()))
	finiteCount := float64(h.GetCount() - h.infiniteCount)
	switch {
	case h.GetCount() == 0:
		return 0
	case rank > finiteCount:
		return Milliseconds(math.Inf(1))
	}
	return ConvertDuration(time.Duration(h.finite.ValueAtPercentile(100*rank/finiteCount)) * histogramUnit)
}

// ComputePercentiles returns the percentiles of h.
func (h *Histogram) ComputePercentiles() Percentiles {
	return Percentiles{
		P50: h.ComputeQuantile(0.5), P99: h.ComputeQuantile(0.99), P999: h.ComputeQuantile(0.999),
		Max: h.ComputeQuantile(1), Count: h.GetCount(), InfiniteCount: h.infiniteCount,
	}
}

type encodedHistogram struct {
	Finite        string `json:"finite,omitempty"`
	InfiniteCount int64  `json:"infinite_count,omitempty"`
}

// MarshalJSON encodes every sample, so that another process can merge them.
func (h Histogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{InfiniteCount: h.infiniteCount}
	if h.finite != nil {
		text, err := h.finite.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, fmt.Errorf("encode histogram: %w", err)
		}
		encoded.Finite = string(text)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON reverses MarshalJSON.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var encoded encodedHistogram
	err := json.Unmarshal(text, &encoded)
	h.finite, h.infiniteCount = nil, encoded.InfiniteCount
	if err == nil && encoded.Finite != "" {
		h.finite, err = hdrhistogram.Decode([]byte(encoded.Finite))
	}
	return err
}

// Percentiles summarizes a Histogram. All fields are 0 without samples.
type Percentiles struct {
	P50           Milliseconds `json:"p50"`
	P99           Milliseconds `json:"p99"`
	P999          Milliseconds `json:"p999"`
	Max           Milliseconds `json:"max"`
	Count         int64        `json:"count"`
	InfiniteCount int64        `json:"infinite_count"`
}

// Milliseconds is a duration whose JSON form is null if it is infinite.
type Milliseconds float64

// ConvertDuration returns duration in milliseconds.
func ConvertDuration(duration time.Duration) Milliseconds {
	return Milliseconds(duration) / Milliseconds(time.Millisecond)
}

// IsInfinite reports whether m stands for something that never completed.
func (m Milliseconds) IsInfinite() bool { return math.IsInf(float64(m), 1) }

// String returns whole milliseconds, or "unserved".
func (m Milliseconds) String() string {
	if m.IsInfinite() {
		return "unserved"
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// MarshalJSON encodes an infinite value as null.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.IsInfinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON decodes null as an infinite value.
func (m *Milliseconds) UnmarshalJSON(text []byte) error {
	*m = Milliseconds(math.Inf(1))
	return json.Unmarshal(text, (*float64)(m))
}
