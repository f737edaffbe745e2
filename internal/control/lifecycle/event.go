package lifecycle

// Event is an input of Step. Each kind states which other fields it sets.
type Event struct {
	Kind       EventKind
	Existence  Existence
	Name       NameBinding
	Ownership  Ownership
	Protection Protection
	Copy       LocalCopy
}

// EventKind is a request, the result of the awaited action, or a notification.
type EventKind string

// A request starts a task.
const (
	CreateRequested    EventKind = "create requested"
	ReconcileRequested EventKind = "reconcile requested"
	CleanupRequested   EventKind = "cleanup requested"
	CopyRequested      EventKind = "copy requested"
	AttachRequested    EventKind = "attach requested"
	// MoveRequested sets Protection.
	MoveRequested      EventKind = "move requested"
	DeleteRequested    EventKind = "delete requested"
	RestoreRequested   EventKind = "restore requested"
	EvictRequested     EventKind = "evict requested"
	NameCheckRequested EventKind = "name check requested"
	// OwnershipLost reports that the backup read a manifest with another owner.
	OwnershipLost EventKind = "ownership lost"
	// ExpiryFinished reports that the backup committed the tombstone and deleted every object.
	ExpiryFinished EventKind = "expiry finished"
)

// A result answers State.Awaited.
const (
	Succeeded EventKind = "succeeded"
	// Refused reports an action that failed and certainly had no effect.
	Refused EventKind = "refused"
	// Failed reports an action that may have had an effect, or may still have one. After Inspect it sets Copy.
	Failed EventKind = "failed"
	// Inspected sets Existence, Ownership, Protection and Copy.
	Inspected EventKind = "inspected"
	// Loaded sets Existence, Name and Copy.
	Loaded EventKind = "loaded"
	// BackupVerified reports that the store has just been read and holds the state in question. It sets Protection.
	BackupVerified EventKind = "backup verified"
	// BackupDamaged reports that the store lacks the state in question. It sets Protection.
	BackupDamaged EventKind = "backup damaged"
	// LossAccepted is BackupDamaged for a claim to which an operator has consented.
	LossAccepted EventKind = "loss accepted"
	// SwitchChosen is Succeeded for a ReadTarget that has staged no page.
	SwitchChosen EventKind = "switch chosen"
	// NameTaken reports that the name refers to another tenant that is not deleted.
	NameTaken EventKind = "name taken"
	// SourceLost reports that a fork's source can never pin its point.
	SourceLost EventKind = "source lost"
)

// A notification may arrive during any task, and does not advance it.
const (
	DatabaseOpened  EventKind = "database opened"
	DatabaseDamaged EventKind = "database damaged"
	// LogCovered reports that verified segments, their snapshots and a checkpoint cover
	// a prefix of the owner's log. It sets Protection.
	LogCovered EventKind = "log covered"
)
