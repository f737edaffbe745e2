package measure

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	infinityJSON = `"infinity"`
	maxDuration  = time.Hour
)

// Number is a float64 whose JSON form for infinity is the string "infinity".
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 1) {
		return []byte(infinityJSON), nil
	}
	return json.Marshal(float64(n))
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(data []byte) error {
	if string(data) == infinityJSON {
		*n = Number(math.Inf(1))
		return nil
	}
	return json.Unmarshal(data, (*float64)(n))
}

// ComputePercentile returns the nearest-rank percentile of samples, or zero if there are none.
func ComputePercentile(samples []Number, percentile float64) Number {
	if len(samples) == 0 {
		return 0
	}
	rank := int(math.Ceil(percentile * float64(len(samples)) / 100))
	return slices.Sorted(slices.Values(samples))[max(rank, 1)-1]
}

// Histogram is a mergeable distribution of durations with three significant digits.
type Histogram struct{ microseconds *hdrhistogram.Histogram }

// NewHistogram returns an empty Histogram.
func NewHistogram() *Histogram { return &Histogram{hdrhistogram.New(1, maxDuration.Microseconds(), 3)} }

// Record adds duration, limited to one hour.
func (h *Histogram) Record(duration time.Duration) {
	_ = h.microseconds.RecordValue(min(max(duration, 0), maxDuration).Microseconds()) // The value is in range.
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) { h.microseconds.Merge(other.microseconds) }

// GetMilliseconds returns the duration at percentile.
func (h *Histogram) GetMilliseconds(percentile float64) float64 {
	return float64(h.microseconds.ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler with HdrHistogram's compressed encoding.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.microseconds, err = hdrhistogram.Decode(text)
	return err
}
