package workload

import (
	"iter"
	"math/rand/v2"
	"time"
)

// Class groups the tenants whose lag is reported together.
type Class string

// The tenant classes. A dormant tenant never commits, and a bulk one commits over 64 MB at a time.
const (
	ClassBusy         Class = "busy"
	ClassSteady       Class = "steady"
	ClassIntermittent Class = "intermittent"
	ClassLarge        Class = "large"
	ClassNew          Class = "new"
	ClassBulk         Class = "bulk"
	ClassClosedLoop   Class = "closed_loop"
	ClassDormant      Class = "dormant"
)

// Tenant describes one database and its load.
type Tenant struct {
	Name      string
	Class     Class
	Workload  *Workload
	SizeBytes int64
	Seed      uint64
	// Rate is in transactions per second, outside bursts.
	Rate  float64
	Burst Burst
}

// Burst replaces a tenant's rate by Rate for Duration in every Period. The zero value has no effect.
type Burst struct {
	Period, Duration time.Duration
	Rate             float64
}

func (t Tenant) countRows() int64 { return max(1, t.SizeBytes/t.Workload.rowBytes) }

// GenerateArrivals yields the times in [from, to) of the tenant's transactions: a Poisson process.
func (t Tenant) GenerateArrivals(from, to time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		peakRate := max(t.Rate, t.Burst.Rate)
		if peakRate <= 0 {
			return
		}
		random := rand.New(rand.NewPCG(t.Seed, 1))
		phase := time.Duration(random.Float64() * float64(t.Burst.Period))
		for seconds := random.ExpFloat64() / peakRate; seconds < (to - from).Seconds(); seconds += random.ExpFloat64() / peakRate {
			elapsed, rate := time.Duration(seconds*float64(time.Second)), t.Rate
			if t.Burst.Period > 0 && (elapsed+phase)%t.Burst.Period < t.Burst.Duration {
				rate = t.Burst.Rate
			}
			if random.Float64()*peakRate < rate && !yield(from+elapsed) {
				return
			}
		}
	}
}
