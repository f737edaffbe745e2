package measure

import (
	"cmp"
	"math"
	"slices"
)

const minInterruptionSeconds = 1

// Interruption is a period of over a second from the scheduled time of a transaction until the
// tenant acknowledged it or any later one. EndSeconds is infinite if the tenant never did.
type Interruption struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   Number  `json:"end_seconds"`
}

// ListInterruptions returns the interruptions after the warm-up, in order. Overlapping ones are joined.
func (h History) ListInterruptions() (interruptions []Interruption) {
	end := Number(math.Inf(1))
	for _, attempt := range slices.SortedFunc(slices.Values(h.Attempts), func(a, b Attempt) int { return cmp.Compare(b.Scheduled, a.Scheduled) }) {
		if attempt.IsAcknowledged() {
			end = min(end, Number(attempt.Finished.Seconds()))
		}
		start := attempt.Scheduled.Seconds()
		switch last := len(interruptions) - 1; {
		case start < 0 || float64(end)-start <= minInterruptionSeconds:
		case last >= 0 && float64(end) >= interruptions[last].StartSeconds:
			interruptions[last].StartSeconds = start
		default:
			interruptions = append(interruptions, Interruption{start, end})
		}
	}
	slices.Reverse(interruptions)
	return interruptions
}
