package lifecycle

// Action is an output of Step. The executor performs actions in order, and
// reports the result of the one whose kind is State.Awaited. That one is last.
type Action struct {
	Kind ActionKind
	// Evidence is set for each destructive kind.
	Evidence Evidence
	// Reason is set for Refuse.
	Reason Reason
}

// ActionKind is what the executor does.
type ActionKind string

// The destructive actions.
const (
	// DiscardCopy deletes the files of an unfinished creation.
	DiscardCopy ActionKind = "discard copy"
	// ReleaseLog drops a covered prefix of the owner's log.
	ReleaseLog ActionKind = "release log"
	// DiscardObjects deletes what an unfinished creation uploaded.
	DiscardObjects ActionKind = "discard objects"
	// OverwriteDatabase commits the transaction of an in-place restore.
	OverwriteDatabase ActionKind = "overwrite database"
	// CommitSwitch commits an in-place restore as a change of the manifest.
	CommitSwitch ActionKind = "commit switch"
	// MarkDeleted releases the name and starts the time after which the backup expires.
	MarkDeleted ActionKind = "mark deleted"
)

// The actions that decide about a request, or about a later task.
const (
	// Refuse answers a request with Action.Reason.
	Refuse ActionKind = "refuse"
	// Wait repeats the request once the running task has ended, and Preempt cancels that task first.
	Wait    ActionKind = "wait"
	Preempt ActionKind = "preempt"
	// ReportError makes the error of the last awaited action the result of the task.
	ReportError ActionKind = "report error"
	// RetrySoon and RetryAfterStandby schedule CleanupRequested.
	RetrySoon         ActionKind = "retry soon"
	RetryAfterStandby ActionKind = "retry after standby"
)

// The other actions.
const (
	// Inspect reads the manifest and looks at the local copy.
	Inspect ActionKind = "inspect"
	// InstallFiles writes a new tenant's database, and CommitCreation its first manifest.
	InstallFiles   ActionKind = "install files"
	CommitCreation ActionKind = "commit creation"
	// FenceCreation commits a tombstone where there is no manifest. It is refused if one has appeared.
	FenceCreation ActionKind = "fence creation"
	// CopyDatabase brings the files of another node's tenant to the latest position in the store.
	CopyDatabase ActionKind = "copy database"
	// CommitClaim names this node as the owner. CommitClaimWithoutDatabase also records Unrepairable.
	CommitClaim                ActionKind = "commit claim"
	CommitClaimWithoutDatabase ActionKind = "commit claim without a database"
	// JoinStream and LeaveStream attach and detach a tenant that is not served.
	JoinStream  ActionKind = "join stream"
	LeaveStream ActionKind = "leave stream"
	// Load attaches an owned tenant and starts its backup, and Unload ends that.
	Load   ActionKind = "load"
	Unload ActionKind = "unload"
	// OpenDatabase starts to replay or restore the files in the background.
	OpenDatabase ActionKind = "open database"
	// PinSource has a fork's source keep its point. It does nothing for other tenants.
	PinSource ActionKind = "pin source"
	// BindName binds the name, and RecordName clears the manifest's pending name.
	BindName   ActionKind = "bind name"
	RecordName ActionKind = "record name"
	// EndSessions ends the open SQL sessions.
	EndSessions ActionKind = "end sessions"
	// Detach pauses requests and publishes the end of the tenant's transactions. Reattach undoes it.
	Detach   ActionKind = "detach"
	Reattach ActionKind = "reattach"
	// VerifyBackup restores the owner's latest state from the store, after a repair if it needs one.
	VerifyBackup ActionKind = "verify backup"
	// CopyToTarget, AttachTarget and CommitHandoff are the source's steps of a move.
	CopyToTarget  ActionKind = "copy to target"
	AttachTarget  ActionKind = "attach target"
	CommitHandoff ActionKind = "commit handoff"
	// BeginUndeletion makes the manifest live, with a pending name.
	BeginUndeletion ActionKind = "begin undeletion"
	// ReadTarget reads the pages that an in-place restore writes.
	ReadTarget ActionKind = "read target"
	// PreserveState stops the writers, and keeps the latest state restorable without the database.
	PreserveState ActionKind = "preserve state"
	// RetireCopy gives the local copy, which may be absent, to the collector. That destroys nothing.
	RetireCopy ActionKind = "retire copy"
)

// Evidence is the fact that allows a destructive action.
type Evidence string

const (
	// NoEvidence allows nothing.
	NoEvidence Evidence = ""
	// NeverCommitted is a creation that ended before it sent its manifest.
	NeverCommitted Evidence = "never committed"
	// CreationFenced is a creation that is recorded as unfinished, and that a tombstone keeps from finishing.
	CreationFenced Evidence = "creation fenced"
	// NeverServed is the manifest's pending name, with no transaction after it.
	NeverServed Evidence = "never served"
	// ClientRequest is a request to delete the tenant.
	ClientRequest Evidence = "client request"
	// StatePreserved is a successful PreserveState, after which no transaction has committed.
	StatePreserved Evidence = "state preserved"
	// CoveredBySegments is a set of committed segments that were read back, and their snapshots.
	CoveredBySegments Evidence = "covered by segments"
)

// Reason is why a request is refused.
type Reason string

// The reasons for Refuse.
const (
	NotServed        Reason = "this node does not serve it"
	AlreadyServed    Reason = "this node already serves it"
	TaskRunning      Reason = "a move, deletion or restore is in progress"
	RepairNeedsFiles Reason = "it is deleted, and its repair needs the files on this node until its snapshot is committed"
	NotApplicable    Reason = "its state does not allow the request"
)
