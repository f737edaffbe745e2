package lifecycle

// A manifest write can take effect after its sender has restarted. So a write that decides who
// serves a tenant (a handoff, deletion or undeletion) is sent only while the tenant is Detached.
// If it is refused, the tenant is reattached. If its outcome is unknown,
// the tenant is unloaded, and the next Load fences the write.

func (t *transition) startOwnerTask(event Event) {
	switch {
	case event.Kind == OwnershipLost:
		t.Task = Unloading
		t.unload(OwnerUnknown)
	case event.Kind == ExpiryFinished:
		t.Task, t.Existence = Unloading, Expired
		t.unload(OwnerUnknown)
	case event.Kind == MoveRequested:
		t.startMove(event.Protection)
	case event.Kind == DeleteRequested:
		t.Task = Deletion
		t.detach()
	case event.Kind == RestoreRequested && t.Name != NameDisplaced:
		t.Task = Restoration
		t.await(ReadTarget)
	case event.Kind == EvictRequested && t.Existence == Deleted && t.Copy != CopyAbsent:
		t.Task = Eviction
		t.await(VerifyBackup)
	case event.Kind == NameCheckRequested && t.Existence == Live:
		t.Task = NameCheck
		t.await(BindName)
	default:
		t.refuse(NotApplicable)
	}
}

func (t *transition) detach() {
	t.Ownership = Detached
	t.await(Detach)
}

func (t *transition) unload(ownership Ownership) {
	t.Ownership, t.Copy = ownership, CopyUnverified
	t.await(Unload)
}

func (t *transition) failAndUnload() {
	t.emit(ReportError)
	t.Evidence = NoEvidence
	t.unload(OwnerUnknown)
}

func (t *transition) failAndReattach() {
	t.emit(ReportError)
	t.await(Reattach)
}

func (t *transition) continueChange(event Event) {
	switch {
	case t.Awaited == Unload && t.Task == Unloading && t.Existence == Expired:
		t.await(LeaveStream)
	case t.Awaited == Unload:
		t.finishTask()
	case t.Awaited == Detach && event.Kind != Succeeded, t.Awaited == MarkDeleted && t.Task == Deletion && event.Kind == Refused:
		t.failAndReattach()
	case event.Kind != Succeeded:
		t.failAndUnload()
	case t.Awaited == MarkDeleted:
		t.finishDeletion()
	case t.Awaited == Reattach && t.Existence == Undeleting:
		t.Ownership = Serving
		t.await(PreserveState)
	case t.Awaited == Reattach:
		t.Ownership = Serving
		t.finishTask()
	case t.Task == Deletion:
		t.awaitDestructive(MarkDeleted, ClientRequest)
	case t.Task == Restoration:
		t.await(BeginUndeletion)
	case t.Task == Switch:
		t.await(PreserveState)
	default:
		t.await(AttachTarget)
	}
}

func (t *transition) finishDeletion() {
	if t.Name = NameReleased; t.Existence != Expired {
		t.Existence = Deleted
	}
	if t.Ownership == Detached {
		t.await(Reattach)
	} else {
		t.startServing()
	}
}

func (t *transition) handleBackupVerification(event Event) {
	isVerified := event.Kind == BackupVerified
	if isVerified || event.Kind == BackupDamaged {
		t.Protection = event.Protection
	}
	switch {
	case t.Task == VerifiedMove && (isVerified || event.Kind == BackupDamaged && t.Protection == Unrepairable):
		t.await(CopyToTarget)
	case !isVerified:
		t.failTask()
	case t.Task == Eviction && t.Protection == Protected:
		t.await(RetireCopy)
	default:
		t.finishTask()
	}
}

// startMove verifies the backup first if the target's copy would not: it makes
// none for a deleted tenant, and goes on without one for an unrepairable tenant.
func (t *transition) startMove(protection Protection) {
	t.Protection = protection
	switch {
	case t.Existence == Deleted && protection == Repairing:
		t.refuse(RepairNeedsFiles)
	case t.Existence == Deleted, protection == Unrepairable:
		t.Task = VerifiedMove
		t.await(VerifyBackup)
	default:
		t.Task = Move
		t.await(CopyToTarget)
	}
}

func (t *transition) continueMove(event Event) {
	switch {
	case t.Awaited == CopyToTarget && event.Kind == Succeeded:
		t.detach()
	case t.Awaited == CopyToTarget && event.Kind == BackupDamaged && t.Task == Move:
		t.Task = VerifiedMove
		t.await(VerifyBackup)
	case t.Awaited == CopyToTarget:
		t.failTask()
	case t.Awaited == AttachTarget && event.Kind == Succeeded:
		t.await(CommitHandoff)
	case t.Awaited == AttachTarget, event.Kind == Refused:
		t.failAndReattach()
	case event.Kind == Succeeded:
		t.unload(Foreign)
	default:
		t.failAndUnload()
	}
}

// continueSwitch ends like a handoff to this node: the next Load starts the new ownership.
func (t *transition) continueSwitch(event Event) {
	switch {
	case t.Awaited == PreserveState && event.Kind == Succeeded:
		t.awaitDestructive(CommitSwitch, StatePreserved)
	case t.Awaited == PreserveState, event.Kind == Refused:
		t.failAndReattach()
	case event.Kind == Succeeded:
		t.unload(OwnerUnknown)
	default:
		t.failAndUnload()
	}
}

func (t *transition) continueRestoration(event Event) {
	switch {
	case t.Task == Switch:
		t.continueSwitch(event)
	case t.Awaited == ReadTarget && event.Kind == SwitchChosen && t.Existence == Live:
		t.Task = Switch
		t.detach()
	case t.Awaited == BeginUndeletion && event.Kind == Succeeded:
		t.Existence, t.Name = Undeleting, NamePending
		t.await(BindName)
	case t.Awaited == BeginUndeletion && event.Kind == Refused:
		t.failAndReattach()
	case t.Awaited == BeginUndeletion:
		t.failAndUnload()
	case t.Existence == Undeleting:
		t.continueUndeletion(event)
	case event.Kind != Succeeded:
		t.failTask()
	case t.Awaited == ReadTarget && t.Existence == Live:
		t.await(PreserveState)
	case t.Awaited == ReadTarget:
		t.detach()
	case t.Awaited == PreserveState:
		t.awaitDestructive(OverwriteDatabase, StatePreserved)
	default:
		t.finishTask()
	}
}

// continueUndeletion secures the name before it changes the database, so a refusal leaves the tenant as it was.
func (t *transition) continueUndeletion(event Event) {
	switch {
	case t.Awaited == BindName && event.Kind == Succeeded:
		t.await(Reattach)
	case t.Awaited == PreserveState && event.Kind == Succeeded:
		t.awaitDestructive(OverwriteDatabase, StatePreserved)
	case t.Awaited == BindName, t.Awaited == PreserveState, t.Awaited == OverwriteDatabase && event.Kind == Refused:
		t.emit(ReportError)
		t.awaitDestructive(MarkDeleted, NeverServed)
	case event.Kind != Succeeded:
		t.failAndUnload()
	case t.Awaited == OverwriteDatabase:
		t.await(RecordName)
	default:
		t.Existence, t.Name = Live, NameBound
		t.finishTask()
	}
}
