package replication

import (
	"fmt"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// Report describes a recovery, or what one would do.
type Report struct {
	Stream chain.StreamID
	Epoch  uint64
	// Sealed is true if the epoch is sealed. If it already was, Copies is empty.
	Sealed bool
	// HasQuorum is false if acknowledged transactions above End may exist only on copies that are not intact.
	HasQuorum bool
	// StoredOffset is the end of the log that the store held.
	StoredOffset uint64
	// End is the end that this recovery found. A concurrent recovery may seal at another end.
	End uint64
	// ProvenEnd is the highest offset that any copy is known to have held.
	ProvenEnd uint64
	Copies    []protocol.CopyReport
	// InvalidEntry, if not nil, describes an entry that only a seal with a loss can pass. HasQuorum is then false.
	InvalidEntry error
}

func newReport(record protocol.LogRecord, assessment protocol.Assessment) Report {
	return Report{
		Stream: record.Log.Stream, Epoch: record.Log.Epoch, HasQuorum: assessment.HasQuorum,
		StoredOffset: record.ResumeOffset, End: assessment.End, ProvenEnd: assessment.ProvenEnd, Copies: assessment.Copies,
	}
}

// ListNodes returns the nodes whose copies are in condition.
func (r Report) ListNodes(condition protocol.Condition) (nodes []string) {
	for _, report := range r.Copies {
		if report.Condition == condition {
			nodes = append(nodes, report.Node)
		}
	}
	return nodes
}

// String describes each copy and, without a quorum, what is at risk.
func (r Report) String() string {
	parts := []string{protocol.LogID{Stream: r.Stream, Epoch: r.Epoch}.String()}
	for _, report := range r.Copies {
		part := fmt.Sprintf("the copy on %s is %s", report.Node, report.Condition)
		if report.Condition == protocol.ConditionIntact || report.Condition == protocol.ConditionBehind {
			part += fmt.Sprintf(" and ends at offset %d", report.End)
		}
		if report.ProvenOffset > report.End {
			part += fmt.Sprintf(" (it once reached offset %d)", report.ProvenOffset)
		}
		if report.Condition == protocol.ConditionIntact && !report.Verified {
			part += " (it was restarted, so a rollback cannot be excluded)"
		}
		parts = append(parts, part)
	}
	if r.InvalidEntry != nil {
		parts = append(parts, fmt.Sprintf("a tenant's transactions are at risk from an %s", r.InvalidEntry))
	} else if !r.HasQuorum {
		parts = append(parts, fmt.Sprintf(
			"acknowledged transactions above offset %d are at risk (the store holds the log up to offset %d)", r.End, r.StoredOffset))
	}
	return strings.Join(parts, "; ")
}
