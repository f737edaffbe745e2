package lifecycle

// Step returns the state after event, and the actions to perform.
func Step(state State, event Event) (State, []Action) {
	next := transition{State: state}
	switch event.Kind {
	case CreateRequested, ReconcileRequested, CleanupRequested, CopyRequested, AttachRequested:
		next.handleNodeRequest(event)
	case MoveRequested, DeleteRequested, RestoreRequested, EvictRequested, NameCheckRequested, OwnershipLost, ExpiryFinished:
		next.handleOwnerRequest(event)
	case DatabaseOpened, DatabaseDamaged, LogCovered:
		next.handleNotification(event)
	default:
		next.handleResult(event)
	}
	return next.State, next.actions
}

// transition is a State under change, and the actions so far.
type transition struct {
	State
	actions []Action
}

// emit adds an action that has no result.
func (t *transition) emit(kind ActionKind) { t.actions = append(t.actions, Action{Kind: kind}) }

// await adds the action whose result continues the task.
func (t *transition) await(kind ActionKind) {
	t.Awaited = kind
	t.emit(kind)
}

func (t *transition) emitDestructive(kind ActionKind, evidence Evidence) {
	t.actions = append(t.actions, Action{Kind: kind, Evidence: evidence})
}

func (t *transition) awaitDestructive(kind ActionKind, evidence Evidence) {
	t.Awaited, t.Evidence = kind, evidence
	t.emitDestructive(kind, evidence)
}

func (t *transition) refuse(reason Reason) {
	t.actions = append(t.actions, Action{Kind: Refuse, Reason: reason})
}

// finishTask ends the task. A tenant that is not served always gets a later cleanup, so nothing stays for ever.
func (t *transition) finishTask() {
	t.Task, t.Awaited, t.Evidence = NoTask, "", NoEvidence
	switch {
	case t.IsServed():
	case t.Copy == CopyStandby, t.Ownership == Incoming, t.Ownership == Abandoned && t.Copy == CopyAbsent:
		t.emit(RetryAfterStandby)
	default:
		t.emit(RetrySoon)
	}
}

func (t *transition) failTask() {
	t.emit(ReportError)
	t.finishTask()
}

// handleNodeRequest starts a task for a tenant that is not served.
func (t *transition) handleNodeRequest(event Event) {
	switch {
	case t.IsServed():
		t.refuse(AlreadyServed)
	case event.Kind == CreateRequested && t.State != State{}:
		t.refuse(NotApplicable)
	case event.Kind == CleanupRequested && t.Task != NoTask:
		t.refuse(TaskRunning) // The end of that task schedules the next cleanup.
	case t.Task.isPreemptible():
		t.emit(Preempt)
	case t.Task != NoTask:
		t.emit(Wait)
	case event.Kind == CreateRequested:
		t.Task, t.Existence, t.Name = Creation, Creating, NamePending
		t.await(InstallFiles)
	case event.Kind == ReconcileRequested:
		t.Task = Reconciliation
		t.await(Inspect)
	case event.Kind == CleanupRequested:
		t.Task = Cleanup
		t.await(Inspect)
	case event.Kind == CopyRequested:
		t.startIncomingMove(MoveCopy)
	default:
		t.startIncomingMove(MoveAttach)
	}
}

// handleOwnerRequest starts a task for a tenant that is loaded.
func (t *transition) handleOwnerRequest(event Event) {
	isUnloading := event.Kind == OwnershipLost || event.Kind == ExpiryFinished
	isBackground := event.Kind == EvictRequested || event.Kind == NameCheckRequested
	switch {
	case isUnloading && t.Ownership == Loading:
		t.emit(Wait)
	case !t.IsServed():
		t.refuse(NotServed)
	case t.Task == NoTask:
		t.startOwnerTask(event)
	case isUnloading, t.Task.isPreemptible() && !isBackground:
		t.emit(Preempt)
	default:
		t.refuse(TaskRunning)
	}
}

func (t *transition) handleNotification(event Event) {
	isLoaded := t.IsServed() || t.Ownership == Loading
	switch {
	case event.Kind == DatabaseOpened && isLoaded:
		t.Copy = CopyComplete
	case event.Kind == DatabaseDamaged && isLoaded:
		t.Copy = CopyDamaged
	case event.Kind == LogCovered && t.IsServed() && event.Protection == Protected:
		t.emitDestructive(ReleaseLog, CoveredBySegments)
	default:
		t.refuse(NotApplicable)
	}
}

func (t *transition) handleResult(event Event) {
	switch t.Awaited {
	case Inspect:
		t.handleInspection(event)
	case InstallFiles, CommitCreation:
		t.continueCreation(event)
	case CopyDatabase, JoinStream, CommitClaim, CommitClaimWithoutDatabase:
		t.continueTransfer(event)
	case Load:
		t.handleLoad(event)
	case PinSource, BindName, RecordName:
		t.continueNaming(event)
	case FenceCreation, DiscardObjects, LeaveStream, DiscardCopy, RetireCopy:
		t.continueRemoval(event)
	case VerifyBackup:
		t.handleBackupVerification(event)
	case Detach, Reattach, Unload, MarkDeleted:
		t.continueChange(event)
	case CopyToTarget, AttachTarget, CommitHandoff:
		t.continueMove(event)
	case ReadTarget, BeginUndeletion, PreserveState, OverwriteDatabase, CommitSwitch:
		t.continueRestoration(event)
	}
}
