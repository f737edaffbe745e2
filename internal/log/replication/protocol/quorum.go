package protocol

import "slices"

// Condition says whether a copy counts toward a recovery quorum.
type Condition string

// The conditions of a copy. Only ConditionIntact counts.
const (
	ConditionIntact      Condition = "intact"
	ConditionUnreachable Condition = "unreachable"
	ConditionEmpty       Condition = "empty"
	ConditionRemoved     Condition = "removed" // Unreachable, and in LogRecord.RemovedNodes.
	ConditionBehind      Condition = "behind"  // Rolled back, damaged, or still being backfilled.
)

// LogRecord is what the store records about a log.
type LogRecord struct {
	Log     LogID
	Members []string
	// ResumeOffset is the end of the frames that the store holds.
	ResumeOffset uint64
	Proofs       Proofs
	// RemovedNodes are gone for good, so their silence counts as the reply of an empty disk.
	RemovedNodes []string
}

// ListNodes returns the owner, then the members.
func (r LogRecord) ListNodes() []string { return append([]string{r.Log.Stream.Node}, r.Members...) }

// CopyReport describes one copy of a log.
type CopyReport struct {
	Node       string
	Condition  Condition
	Start, End uint64
	// ProvenOffset is the highest offset that the store or a peer shows the copy once held.
	ProvenOffset uint64
	// Verified is true if the copy would be behind after a rollback: it is the leader's, or
	// the leader has told this load of the copy how far its earlier loads got.
	Verified bool
}

// Assessment is the result of comparing the copies of a log.
type Assessment struct {
	// Copies lists the owner's copy, then the members' copies.
	Copies []CopyReport
	// End is the highest offset held by the store or a reachable copy.
	End uint64
	// ProvenEnd is the highest offset that any copy is known to have held. It is at least End.
	ProvenEnd uint64
	// HasQuorum is true if End covers every acknowledged frame, even if one disk is lost, damaged or rolled back.
	HasQuorum bool
}

// Assess compares the KindState replies in states, which is keyed by node.
func Assess(record LogRecord, states map[string]Message) Assessment {
	nodes, proofs := record.ListNodes(), record.Proofs
	for _, node := range nodes {
		proofs = proofs.Merge(states[node].Proofs)
	}
	// Only frames that the owner has fsynced are shipped.
	proofs = proofs.Merge(Proofs{{record.Log.Stream.Node, record.ResumeOffset}})
	assessment := Assessment{End: record.ResumeOffset}
	for _, node := range nodes {
		state, replied := states[node]
		report := CopyReport{Node: node, Condition: ConditionIntact, ProvenOffset: proofs.FindOffset(node)}
		switch {
		case !replied && slices.Contains(record.RemovedNodes, node):
			report.Condition = ConditionRemoved
		case !replied:
			report.Condition = ConditionUnreachable
		case !state.Has(FlagPresent):
			report.Condition = ConditionEmpty
		default:
			report.Start, report.End, report.Verified = state.Start, state.Synced, state.Has(FlagVerified)
			if report.End < report.ProvenOffset {
				report.Condition = ConditionBehind
			}
		}
		assessment.End = max(assessment.End, report.End)
		assessment.ProvenEnd = max(assessment.ProvenEnd, assessment.End, report.ProvenOffset)
		assessment.Copies = append(assessment.Copies, report)
	}
	assessment.HasQuorum = assessment.hasQuorum()
	return assessment
}

// hasQuorum requires the owner or all members, since only those sets intersect every write quorum.
// A copy that is not verified may be the faulty one, and then each other copy may be the only one
// that holds some acknowledged frame. No timeout can replace its reply.
func (a *Assessment) hasQuorum() bool {
	owner, members := a.Copies[0], a.Copies[1:]
	isIntact := func(report CopyReport) bool { return report.Condition == ConditionIntact }
	isVerified := func(report CopyReport) bool { return isIntact(report) && report.Verified }
	coversWrites := func(matches func(CopyReport) bool) bool {
		return matches(owner) || len(members) > 0 && countCopies(members, matches) == len(members)
	}
	// Several faulty disks cast doubt on the last one too.
	hasEnoughIntact := countCopies(a.Copies, isIntact) >= min(2, len(members))
	return coversWrites(isVerified) || a.isComplete() && coversWrites(isIntact) && hasEnoughIntact
}

// isComplete reports whether every copy replied.
func (a *Assessment) isComplete() bool {
	return countCopies(a.Copies, func(report CopyReport) bool { return report.Condition == ConditionUnreachable }) == 0
}

func countCopies(reports []CopyReport, matches func(CopyReport) bool) int {
	count := 0
	for _, report := range reports {
		if matches(report) {
			count++
		}
	}
	return count
}
