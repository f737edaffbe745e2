package lifecycle

import "cmp"

// A tenant arrives by creation, claim, move or restart. Each way ends in Load or
// CommitCreation, and the tenant is served only once its name is settled.

func (t *transition) continueCreation(event Event) {
	switch {
	case t.Awaited == InstallFiles && event.Kind == Succeeded:
		t.Ownership, t.Copy = Loading, CopyComplete
		t.await(CommitCreation)
	case t.Awaited == InstallFiles:
		t.emit(ReportError)
		t.Copy = CopyUnverified
		t.awaitDestructive(DiscardCopy, NeverCommitted)
	case event.Kind == Succeeded:
		t.Existence = Live
		t.await(PinSource)
	default:
		t.failAndUnload()
	}
}

func (t *transition) handleInspection(event Event) {
	if event.Kind != Inspected {
		t.Copy = cmp.Or(t.Copy, event.Copy)
		t.failTask()
		return
	}
	t.Existence, t.Protection, t.Name = event.Existence, event.Protection, NameUnchecked
	isMoveExpected := t.Task == Reconciliation && (t.Copy == CopyStandby || t.Ownership == Incoming)
	if isMoveExpected && event.Ownership == Foreign {
		if t.Ownership != Incoming {
			t.Ownership = Foreign // It is Abandoned after a claim that another node has won.
		}
		t.finishTask()
		return
	}
	t.Copy, t.Ownership = event.Copy, event.Ownership
	switch {
	case t.Existence == Creating:
		t.Task = Reconciliation
		t.await(FenceCreation)
	case t.Existence == ExistenceUnknown && t.Copy != CopyAbsent:
		t.failTask()
	case t.Ownership == Loading:
		t.Task = Reconciliation
		t.await(Load)
	case t.Ownership == Abandoned:
		t.startClaim()
	case t.Task == Cleanup || t.Copy == CopyAbsent || t.Existence == Expired:
		t.await(LeaveStream)
	default:
		t.finishTask() // Leaving the stream waits for the store, which takes too long for a request.
	}
}

func (t *transition) handleLoad(event Event) {
	if event.Kind != Loaded {
		t.failAndUnload()
		return
	}
	t.Existence, t.Name, t.Copy = event.Existence, event.Name, event.Copy
	t.settleName()
}

func (t *transition) settleName() {
	switch {
	case t.Existence == Undeleting && t.Name == NamePending:
		// The restoring transaction is the commit point of an undeletion, and there is none.
		t.awaitDestructive(MarkDeleted, NeverServed)
	case t.Existence != Live:
		t.Name = NameReleased
		t.startServing()
	case t.Name == NamePending:
		t.await(PinSource)
	default:
		t.await(BindName)
	}
}

func (t *transition) continueNaming(event Event) {
	isNameLost := event.Kind == NameTaken || event.Kind == SourceLost
	switch {
	case t.Task == Restoration:
		t.continueUndeletion(event)
	case t.Task == NameCheck:
		t.finishNameCheck(event)
	case event.Kind == Succeeded && t.Awaited == PinSource:
		t.await(BindName)
	case event.Kind == Succeeded && t.Awaited == BindName:
		t.await(RecordName)
	case event.Kind == Succeeded:
		t.Name = NameBound
		t.startServing()
	case isNameLost && t.Name == NamePending && t.Awaited != RecordName:
		if t.Task == Creation {
			t.emit(ReportError)
		}
		t.awaitDestructive(MarkDeleted, NeverServed)
	case t.Awaited == BindName && t.Name != NamePending && (event.Kind == NameTaken || event.Kind == BackupDamaged):
		// The tenant may hold acknowledged writes, so it keeps its backup and does not start to expire.
		t.Name = NameDisplaced
		t.startServing()
	default:
		t.failAndUnload()
	}
}

func (t *transition) finishNameCheck(event Event) {
	switch event.Kind {
	case Succeeded:
		t.Name = NameBound
	case NameTaken, BackupDamaged:
		t.Name = NameDisplaced
		t.emit(EndSessions)
	default:
		t.emit(ReportError)
	}
	t.finishTask()
}

func (t *transition) startServing() {
	t.Ownership = Serving
	if t.Existence == Live && t.Copy != CopyComplete {
		t.emit(OpenDatabase)
	}
	t.finishTask()
}
