package lifecycle_test

import (
	"fmt"

	. "bilberry.dev/bilberry/internal/control/lifecycle" //nolint:revive // The rule reads best with bare constants.
)

// observer states the safety rule a second time. It sees only the events that
// go into Step and the actions that come out, and never reads a State.
type observer struct {
	// outstanding is the action whose result has not arrived.
	outstanding ActionKind
	isLoaded    bool
	isDetached  bool
	// holdsName is set by a successful BindName, until the tenant is deleted, displaced or unloaded.
	holdsName bool
	isDeleted bool
	facts     taskFacts
}

// taskFacts is what has been established since the running task started.
type taskFacts struct {
	isStatePreserved                             bool
	isDeletionRequested                          bool
	isManifestUnsent                             bool
	isCreationUnfinished, isCreationFenced       bool
	isBackupReadBack                             bool
	isNamePending, hasCreationOrUndeletionFailed bool
	isDatabaseNeeded, hasJoinedStream            bool
	isLossAcceptedOrRecorded                     bool
}

func isRequest(kind EventKind) bool {
	switch kind {
	case CreateRequested, ReconcileRequested, CleanupRequested, CopyRequested, AttachRequested, MoveRequested,
		DeleteRequested, RestoreRequested, EvictRequested, NameCheckRequested, OwnershipLost, ExpiryFinished:
		return true
	default:
		return false
	}
}

func isNotification(kind EventKind) bool {
	switch kind {
	case DatabaseOpened, DatabaseDamaged, LogCovered:
		return true
	default:
		return false
	}
}

func hasResult(kind ActionKind) bool {
	switch kind {
	case Refuse, Wait, Preempt, ReportError, RetrySoon, RetryAfterStandby, OpenDatabase,
		EndSessions, ReleaseLog:
		return false
	default:
		return true
	}
}

// observeStep returns an error if actions, the answer to event, break the rule.
func (o *observer) observeStep(event Event, actions []Action) error {
	switch {
	case isRequest(event.Kind) && o.outstanding == "":
		o.facts = taskFacts{
			isManifestUnsent: event.Kind == CreateRequested, isNamePending: event.Kind == CreateRequested,
			isDeletionRequested: event.Kind == DeleteRequested,
		}
	case !isRequest(event.Kind) && !isNotification(event.Kind):
		o.observeResult(event)
	}
	for _, action := range actions {
		if err := o.checkAction(event, action); err != nil {
			return err
		}
		o.observeAction(action.Kind)
	}
	if o.outstanding == "" {
		o.facts = taskFacts{}
	}
	return nil
}

func (o *observer) observeResult(event Event) {
	facts, action, succeeded := &o.facts, o.outstanding, event.Kind == Succeeded
	switch o.outstanding = ""; action {
	case Inspect:
		isRead := event.Kind == Inspected
		*facts = taskFacts{
			isCreationUnfinished: isRead && event.Existence == Creating, isDatabaseNeeded: event.Existence == Live,
		}
	case FenceCreation:
		facts.isCreationFenced = facts.isCreationUnfinished && succeeded
	case VerifyBackup:
		facts.isBackupReadBack = event.Kind == BackupVerified
	case JoinStream:
		facts.hasJoinedStream = succeeded
	case CopyDatabase:
		facts.isDatabaseNeeded = facts.isDatabaseNeeded && !succeeded
		facts.isLossAcceptedOrRecorded = event.Kind == LossAccepted || event.Kind == BackupDamaged &&
			event.Protection == Unrepairable
	case Load:
		facts.isNamePending = event.Kind == Loaded && event.Name == NamePending
		facts.hasCreationOrUndeletionFailed = event.Kind == Loaded && event.Existence == Undeleting
		o.isDeleted = event.Existence != Live
	case BeginUndeletion:
		facts.isNamePending = succeeded
	case PinSource:
		facts.hasCreationOrUndeletionFailed = event.Kind == SourceLost || event.Kind == NameTaken
	case BindName:
		isLost := event.Kind == NameTaken || event.Kind == SourceLost
		facts.hasCreationOrUndeletionFailed = isLost || o.isDeleted && !succeeded
		o.holdsName = succeeded || o.holdsName && event.Kind != NameTaken
	case PreserveState:
		facts.isStatePreserved, facts.hasCreationOrUndeletionFailed = succeeded, !succeeded
	case OverwriteDatabase:
		facts.hasCreationOrUndeletionFailed = event.Kind == Refused
		facts.isNamePending = facts.isNamePending && event.Kind == Refused
		o.isDeleted = o.isDeleted && !succeeded
	case MarkDeleted:
		if event.Kind != Refused {
			o.isDeleted, o.holdsName = true, false
		}
	case Detach:
		o.isDetached = succeeded
	case Unload:
		*o = observer{}
	}
}

func (o *observer) observeAction(kind ActionKind) {
	if hasResult(kind) {
		o.outstanding = kind
	}
	switch kind {
	case CommitCreation:
		o.facts.isManifestUnsent, o.isLoaded = false, true
	case Load:
		o.facts, o.isLoaded = taskFacts{}, true
	case RecordName:
		o.facts.isNamePending = false
	case Reattach:
		o.isDetached = false
	}
}

// checkAction is the rule: the one fact that each action needs, and the Evidence that names that fact.
func (o *observer) checkAction(event Event, action Action) error {
	facts := o.facts
	isAllowed := true
	switch action.Kind {
	case DiscardCopy:
		isAllowed = map[Evidence]bool{
			NeverCommitted: facts.isManifestUnsent, CreationFenced: facts.isCreationFenced,
		}[action.Evidence]
	case RetireCopy:
		isAllowed = !o.isLoaded || (o.isDeleted && facts.isBackupReadBack)
	case DiscardObjects:
		isAllowed = action.Evidence == CreationFenced && facts.isCreationFenced
	case ReleaseLog:
		isAllowed = action.Evidence == CoveredBySegments && event.Kind == LogCovered && event.Protection == Protected &&
			o.isLoaded
	case OverwriteDatabase:
		isAllowed = action.Evidence == StatePreserved && facts.isStatePreserved && (!o.isDeleted || o.holdsName)
	case MarkDeleted:
		isAllowed = action.Evidence == ClientRequest && facts.isDeletionRequested && o.isDetached ||
			action.Evidence == NeverServed && facts.isNamePending && facts.hasCreationOrUndeletionFailed
	case CommitSwitch:
		isAllowed = action.Evidence == StatePreserved && facts.isStatePreserved && o.isDetached && !o.isDeleted
	case CommitHandoff, BeginUndeletion:
		isAllowed = o.isDetached
	case CommitClaimWithoutDatabase:
		isAllowed = facts.isLossAcceptedOrRecorded && facts.hasJoinedStream
	case CommitClaim:
		isAllowed = !facts.isDatabaseNeeded && facts.hasJoinedStream
	}
	if !isAllowed {
		return fmt.Errorf("action %q with evidence %q is not allowed by %+v", action.Kind, action.Evidence, *o)
	}
	if hasResult(action.Kind) && o.outstanding != "" {
		return fmt.Errorf("action %q starts while %q runs", action.Kind, o.outstanding)
	}
	return nil
}
