package lifecycle

// Every change of owner takes the target through one sequence: CopyDatabase, JoinStream, the commit, Load.
// A standby repeats the first step, and its promotion is a claim that finds little to copy. A claim takes all
// steps in one task. In a move the source requests each step, and commits the manifest itself.

// startClaim restores a live tenant's database before it changes the manifest, so a tenant whose
// backup is damaged waits for the node that has its files. A deleted tenant need not wait: that
// node keeps its files and offers them when it returns.
func (t *transition) startClaim() {
	t.Task = Reconciliation
	if t.Existence == Live {
		t.await(CopyDatabase)
	} else {
		t.await(JoinStream)
	}
}

func (t *transition) startIncomingMove(task Task) {
	t.Task = task
	if t.Ownership != Incoming {
		t.Ownership = Foreign
	}
	t.await(CopyDatabase)
}

func (t *transition) continueTransfer(event Event) {
	isClaim := t.Task == Reconciliation
	switch {
	case t.Awaited == CopyDatabase:
		t.handleCopyResult(event, isClaim)
	case event.Kind == Succeeded && t.Awaited == JoinStream:
		t.commitTransfer(isClaim)
	case event.Kind == Succeeded:
		t.Ownership = Loading
		t.await(Load)
	case event.Kind == Refused && t.Awaited != JoinStream:
		t.await(Inspect) // Another node changed the manifest first.
	case isClaim:
		// The claim may still take effect, so the next read must not wait for a standby period.
		t.Ownership, t.Copy = OwnerUnknown, CopyUnverified
		t.failTask()
	default:
		t.failTask()
	}
}

func (t *transition) handleCopyResult(event Event, isClaim bool) {
	// An owner that recorded Unrepairable has no database either, so nothing is lost by going on.
	isLossRecorded := event.Kind == BackupDamaged && event.Protection == Unrepairable
	if event.Kind == Succeeded {
		t.Copy = CopyStandby
	} else if !isLossRecorded && (!isClaim || event.Kind != LossAccepted) {
		t.failTask()
		return
	}
	switch {
	case isClaim:
		t.await(JoinStream)
	case t.Task == MoveAttach:
		t.Ownership = Incoming
		t.await(JoinStream)
	default:
		t.finishTask()
	}
}

func (t *transition) commitTransfer(isClaim bool) {
	switch {
	case !isClaim:
		t.finishTask()
	case t.Existence == Live && t.Copy != CopyStandby: // Only this task's CopyDatabase gives a claim that state.
		t.await(CommitClaimWithoutDatabase)
	default:
		t.await(CommitClaim)
	}
}
