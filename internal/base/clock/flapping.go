package clock

import "time"

// Each dispute costs a write for every active tenant. A store whose hosts have different clocks would
// start several a second, so after minFlapCount in a row a dispute lasts until flapTimeout has passed in agreement.
const (
	minFlapCount = 4
	flapTimeout  = 10 * time.Second
)

// flapping counts the consecutive disputes that each began within flapTimeout of the previous one.
type flapping struct {
	disputeCount int
	disputedAt   time.Time
}

func (f flapping) isActive() bool {
	return f.disputeCount >= minFlapCount && time.Since(f.disputedAt) < flapTimeout
}

// debounceError precedes recordError. It returns errorBound, or the bound of a dispute that must not end yet.
func (u *uncertainty) debounceError(errorBound interval) interval {
	if errorBound == (interval{}) {
		if u.dispute != nil && u.flapping.isActive() {
			return u.dispute.errorBound
		}
		return errorBound
	}
	if time.Since(u.flapping.disputedAt) >= flapTimeout {
		u.flapping.disputeCount = 0
	}
	if u.dispute == nil {
		u.flapping.disputeCount++
	}
	u.flapping.disputedAt = time.Now()
	return errorBound
}
