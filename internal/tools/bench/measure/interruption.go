package measure

import (
	"iter"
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

// GetSeconds returns the length of the interruption.
func (i Interruption) GetSeconds() Number { return i.EndSeconds - Number(i.StartSeconds) }

// ListInterruptions returns the interruptions after the warm-up, in order. Overlapping ones are joined.
func (h History) ListInterruptions() (interruptions []Interruption) {
	for pause := range h.listPauses() {
		switch last := len(interruptions) - 1; {
		case pause.GetSeconds() <= minInterruptionSeconds:
		case last >= 0 && float64(pause.EndSeconds) >= interruptions[last].StartSeconds:
			interruptions[last].StartSeconds = pause.StartSeconds
		default:
			interruptions = append(interruptions, pause)
		}
	}
	slices.Reverse(interruptions)
	return interruptions
}

// listPauses yields the Interruption, however short, of each transaction after the warm-up, the last first.
func (h History) listPauses() iter.Seq[Interruption] {
	return func(yield func(Interruption) bool) {
		end := Number(math.Inf(1))
		for attempt := range h.Attempts.Backward() {
			if attempt.IsAcknowledged() {
				end = min(end, Number(attempt.Finished.Seconds()))
			}
			if attempt.Scheduled < 0 || !yield(Interruption{attempt.Scheduled.Seconds(), end}) {
				return
			}
		}
	}
}
