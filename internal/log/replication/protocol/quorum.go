package protocol

// Condition says whether a copy counts toward a recovery quorum.
type Condition string

// The conditions of a copy. Only ConditionIntact counts.
const (
	ConditionIntact      Condition = "intact"
	ConditionUnreachable Condition = "unreachable"
	ConditionEmpty       Condition = "empty"
	ConditionBehind      Condition = "behind" // Rolled back, or still being backfilled.
)

// LogRecord is what the store records about a log.
type LogRecord struct {
	Log     LogID
	Members []string
	// ResumeOffset is the end of the frames that the store holds.
	ResumeOffset uint64
	Proofs       Proofs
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
	// Verified is true if an undetected rollback of the copy is impossible.
	Verified bool
}

// Assessment is the result of comparing the copies of a log.
type Assessment struct {
	// Copies lists the owner's copy, then the members' copies.
	Copies []CopyReport
	// End is the highest offset held by the store or a reachable copy.
	End uint64
	// HasQuorum is true if End covers every acknowledged frame, barring an undetected rollback.
	HasQuorum bool
	// IsCertain is true if End covers every acknowledged frame, whatever happened to any disk.
	IsCertain bool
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
		assessment.Copies = append(assessment.Copies, report)
	}
	assessment.decideQuorum()
	return assessment
}

// decideQuorum requires the owner or all members, since only those sets intersect every
// write quorum. A copy that may be rolled back also needs a second copy to be compared with.
func (a *Assessment) decideQuorum() {
	owner, members := a.Copies[0], a.Copies[1:]
	isIntact := func(report CopyReport) bool { return report.Condition == ConditionIntact }
	isCertain := func(report CopyReport) bool { return isIntact(report) && report.Verified }
	coversWrites := func(matches func(CopyReport) bool) bool {
		return matches(owner) || len(members) > 0 && countCopies(members, matches) == len(members)
	}
	// With fewer than three copies, one lost disk leaves no second copy to wait for.
	compared := countCopies(a.Copies, isIntact) >= 2 || len(a.Copies) < 3 && a.isComplete()
	a.IsCertain = coversWrites(isCertain)
	a.HasQuorum = a.IsCertain || coversWrites(isIntact) && compared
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
