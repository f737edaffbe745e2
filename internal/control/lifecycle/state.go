// Package lifecycle decides what a node does with one tenant: when it serves,
// claims, moves, deletes and forgets it. It does no I/O. An executor reports
// events to Step and performs the actions that Step returns.
//
// Every action that destroys data carries Evidence. docs/internals/lifecycle.md has the diagram.
package lifecycle

// State is what one node knows of one tenant. The zero State means that the node has nothing of it.
type State struct {
	Existence  Existence
	Name       NameBinding
	Ownership  Ownership
	Protection Protection
	Copy       LocalCopy

	// Task is the one running task, and Awaited the action whose result it waits for.
	Task    Task
	Awaited ActionKind
	// Evidence is what Task has proved so far. It ends with the task, so it is never a cached fact.
	Evidence Evidence
}

// Existence is the tenant's state in the store.
type Existence string

const (
	// ExistenceUnknown means that no manifest was read. A missing manifest proves nothing.
	ExistenceUnknown Existence = ""
	// Creating means that this node recorded the start of a creation, and not its manifest.
	Creating Existence = "creating"
	// Live means that the tenant accepts SQL.
	Live Existence = "live"
	// Deleted means that the backup stays restorable until retention ends.
	Deleted Existence = "deleted"
	// Undeleting is Deleted with a reserved name. The restoring transaction makes it Live.
	Undeleting Existence = "undeleting"
	// Expired means that the tenant's owner has committed its tombstone.
	Expired Existence = "expired"
)

// NameBinding is the relation between the tenant and its name.
type NameBinding string

const (
	// NameUnchecked means that the binding has not been read since the tenant was loaded.
	NameUnchecked NameBinding = ""
	// NamePending means that the manifest records a creation or undeletion that has served no request.
	NamePending NameBinding = "pending"
	// NameBound means that the name refers to this tenant.
	NameBound NameBinding = "bound"
	// NameReleased means that the tenant is deleted, so another may take the name.
	NameReleased NameBinding = "released"
	// NameDisplaced means that every record of the binding was lost and another tenant took the name.
	NameDisplaced NameBinding = "displaced"
)

// Ownership is this node's relation to the tenant.
type Ownership string

const (
	// OwnerUnknown means that only a read of the manifest can tell.
	OwnerUnknown Ownership = ""
	// Foreign means that the manifest names another node's stream.
	Foreign Ownership = "foreign"
	// Incoming is Foreign with a handoff to this node that may be committed at any time.
	Incoming Ownership = "incoming"
	// Abandoned means that the manifest names the stream of a failed node.
	Abandoned Ownership = "abandoned"
	// Loading means that the manifest names this node's stream, and no request is served yet.
	Loading Ownership = "loading"
	// Serving means that this node answers the tenant's requests.
	Serving Ownership = "serving"
	// Detached is Serving with requests paused for a manifest write that decides who may serve them.
	Detached Ownership = "detached"
)

// Protection is the state of the backup as its manifest last recorded it.
// Protected is no evidence: damage may not have been detected yet.
type Protection string

const (
	// Protected means that no unrepaired damage is recorded.
	Protected Protection = ""
	// Repairing means that a repair waits for a snapshot of the owner's database.
	Repairing Protection = "repairing"
	// Unrepairable means that the owner recorded that it has no database to repair from.
	Unrepairable Protection = "unrepairable"
)

// LocalCopy is the state of the tenant's database files and log records on this node.
type LocalCopy string

const (
	// CopyAbsent means that there is neither a database file nor a log record.
	CopyAbsent LocalCopy = ""
	// CopyUnverified means that the copy is not known to hold the latest state.
	CopyUnverified LocalCopy = "unverified"
	// CopyComplete means that the copy holds the latest state.
	CopyComplete LocalCopy = "complete"
	// CopyStandby means that the copy follows another node's tenant, for a move or claim.
	CopyStandby LocalCopy = "standby"
	// CopyDamaged means that the files failed a check, so the next open restores them.
	CopyDamaged LocalCopy = "damaged"
)

// Task is a sequence of actions. A tenant runs one at a time.
type Task string

// The tasks. Those that start on a request are named after it.
const (
	NoTask         Task = ""
	Creation       Task = "creation"
	Reconciliation Task = "reconciliation"
	// Cleanup is Reconciliation in the background. It also ends a standby whose move or claim has stopped.
	Cleanup      Task = "cleanup"
	MoveCopy     Task = "copy for a move"
	MoveAttach   Task = "attachment for a move"
	Move         Task = "move"
	VerifiedMove Task = "move after a verification"
	Deletion     Task = "deletion"
	Restoration  Task = "in-place restore"
	Switch       Task = "in-place restore by a switch"
	Eviction     Task = "eviction"
	NameCheck    Task = "name check"
	Unloading    Task = "unloading"
)

// IsServed reports whether this node answers, or has only paused, the tenant's requests.
func (s State) IsServed() bool { return s.Ownership == Serving || s.Ownership == Detached }

// HoldsName reports whether requests for the tenant's name reach it on this node.
func (s State) HoldsName() bool { return s.IsServed() && s.Existence == Live && s.Name == NameBound }

// IsArriving reports whether the tenant may soon be served by this node.
func (s State) IsArriving() bool {
	switch s.Task {
	case Creation, Reconciliation, MoveCopy, MoveAttach:
		return true
	default:
		return s.Ownership == Incoming
	}
}

// isPreemptible reports whether the task is background work that yields to a request.
func (t Task) isPreemptible() bool { return t == Cleanup || t == Eviction || t == NameCheck }
