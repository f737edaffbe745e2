package measure

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// CodeNotSent is the ErrorCode of a transaction that never left the load generator.
const CodeNotSent = "not_sent"

// IsRefusal reports whether the service answers with errorCode only if the request had no effect.
func IsRefusal(errorCode string) bool {
	code := failure.Code(errorCode)
	return code == failure.RateLimited || code == failure.BacklogFull || code == failure.Unavailable
}

// CheckEvents compares the history with the eventCounts, by sequence number, of a database at txid.
// It must hold once each commit acknowledged at or below txid, and no later or refused transaction.
func (h History) CheckEvents(eventCounts workload.EventCounts, txid uint64) error {
	for attempt := range h.Attempts.All() {
		actual, expected := eventCounts.GetCount(attempt.Sequence), 0
		switch {
		case attempt.IsAcknowledged():
			if attempt.Txid <= txid {
				expected = 1
			}
		case attempt.ErrorCode != CodeNotSent && !IsRefusal(attempt.ErrorCode):
			expected = min(actual, 1)
		}
		if actual != expected {
			return fmt.Errorf("tenant %s at txid %d holds transaction %d (txid %d, error code %q) %d times, expected %d",
				h.Tenant, txid, attempt.Sequence, attempt.Txid, attempt.ErrorCode, actual, expected)
		}
	}
	return nil
}
