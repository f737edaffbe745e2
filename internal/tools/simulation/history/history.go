// Package history is the record of one simulation: what clients sent and got, and which faults destroyed data.
// Its times are true simulated times, except for commit times.
package history

import (
	"fmt"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/ledger"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

// Kind is the type of a Call.
type Kind string

// The calls to a node.
const (
	Write      Kind = "write"
	Read       Kind = "read"
	PastRead   Kind = "past_read"
	Token      Kind = "token"
	Status     Kind = "status"
	Create     Kind = "create"
	Import     Kind = "import"
	Export     Kind = "export"
	Download   Kind = "download"
	Resolve    Kind = "resolve"
	Fork       Kind = "fork"
	Restore    Kind = "restore"
	Reset      Kind = "reset"
	Delete     Kind = "delete"
	Purge      Kind = "purge"
	Move       Kind = "move"
	Snapshot   Kind = "snapshot"
	Compact    Kind = "compact"
	Verify     Kind = "verify"
	Sync       Kind = "sync"
	Drain      Kind = "drain"
	AcceptLoss Kind = "accept_loss"
	RemoveNode Kind = "remove_node"
)

// The restores from the store alone. They differ in why the point must restore.
const (
	// RestorePublished selects a txid that is at most the backup_txid of Call.Basis.
	RestorePublished Kind = "restore_published"
	// RestoreUndo selects the undo_txid of Call.Basis.
	RestoreUndo Kind = "restore_undo"
	// RestoreTime selects any time.
	RestoreTime Kind = "restore_time"
	// RestoreClosedTime selects a time that a healthy or cleanly stopped cluster must have closed.
	RestoreClosedTime Kind = "restore_closed_time"
	// RestoreMirrored selects any point in the mirror, or in a cluster that is recovered from it.
	RestoreMirrored Kind = "restore_mirrored"
)

// IsSQL reports whether a call of the kind runs statements, whose errors have no key.
func (k Kind) IsSQL() bool { return k == Write || k == Read || k == PastRead }

// Outcome is what a client knows about the effect of a Call.
type Outcome string

// The outcomes.
const (
	Acknowledged Outcome = "ok"
	Refused      Outcome = "refused"
	// Unknown means that the call may take effect once, at any time after its start.
	Unknown Outcome = "unknown"
)

// State is what a Call revealed about one txid. A zero or nil field is unknown.
type State struct {
	Txid       chain.Txid
	CommitTime time.Time
	Checksum   chain.Checksum
	Ledger     *ledger.Ledger
}

// Selection is a point, and the state that an acknowledged call found there.
type Selection struct {
	Point chain.Point
	State State
}

// Call is one request and its result.
type Call struct {
	// ID is also the ledger entry of a write or an import.
	ID   int
	Kind Kind
	// Node received the request.
	Node string
	Name string
	// Tenant is the tenant that Name referred to. It is zero if that is uncertain.
	Tenant chain.TenantID
	// Target is the name of a fork, or the node of a move, drain or accepted loss.
	Target string
	Point  chain.Point
	// Lifetime is the expires_in of a fork, or zero.
	Lifetime time.Duration
	// Source is what a reset selected in the source of Tenant.
	Source *Selection
	// Basis is the call whose result a restore from the store tests.
	Basis *Call

	Start, End time.Time
	Outcome    Outcome
	// Err has a Key that is relative to the store's prefix.
	Err *failure.Error
	// State is the one that the call wrote, read or selected in Tenant.
	State *State
	// Status is that of the new tenant after a fork.
	Status       *adminapi.TenantStatus
	UndoTxid     chain.Txid
	Verification *adminapi.VerifyResult
}

// DescribeRequest returns the id and the arguments of c.
func (c *Call) DescribeRequest() string {
	parts := []string{fmt.Sprintf("#%d", c.ID), string(c.Kind), c.Name}
	if c.Tenant != (chain.TenantID{}) {
		parts = append(parts, fmt.Sprintf("(%.8s)", c.Tenant))
	}
	if c.Point != (chain.Point{}) {
		parts = append(parts, "at", c.Point.String())
	}
	if c.Target != "" {
		parts = append(parts, "to", c.Target)
	}
	if c.Lifetime > 0 {
		parts = append(parts, "for", c.Lifetime.String())
	}
	if c.Source != nil {
		parts = append(parts, "to its source at", c.Source.Point.String())
	}
	if c.Node != "" {
		parts = append(parts, "via", c.Node)
	}
	return strings.Join(parts, " ")
}

// String returns the request and the result of c.
func (c *Call) String() string {
	text := fmt.Sprintf("%s [%s, %s] %s", c.DescribeRequest(), trace.FormatTime(c.Start), trace.FormatTime(c.End),
		c.Outcome)
	if c.Err != nil {
		text += fmt.Sprintf(" %s: %s", c.Err.Code, strings.ReplaceAll(c.Err.Message, "\n", "; "))
	}
	if c.Err != nil && c.Err.Key != "" {
		text += " key=" + c.Err.Key
	}
	if c.State != nil {
		text += " " + c.State.String()
	}
	if (c.Kind == Restore || c.Kind == Reset) && c.Outcome == Acknowledged {
		text += fmt.Sprintf(" undo=%d", c.UndoTxid)
	}
	if s := c.Status; s != nil {
		text += fmt.Sprintf(" {id=%.8s owner=%s commit=%d backup=%d restorable=%s lost=%s protected=%t deleted=%t}",
			s.ID, s.Owner,
			s.CommitTxid, s.BackupTxid, formatRanges(s.Restorable), formatRanges(s.Lost), s.Protected, s.DeletedAt != nil)
	}
	if v := c.Verification; v != nil {
		text += fmt.Sprintf(" {ok=%t protected=%t lost=%s damaged=%v}", v.OK, v.Protected, formatRanges(v.Lost), v.Damaged)
	}
	return text
}

func (s *State) String() string {
	text := fmt.Sprintf("txid=%d", s.Txid)
	if !s.CommitTime.IsZero() {
		text += fmt.Sprintf(" time=%s checksum=%.8s", s.CommitTime.Format(time.RFC3339Nano), s.Checksum)
	}
	if s.Ledger != nil {
		text += " ledger=" + s.Ledger.String()
	}
	return text
}

func formatRanges(ranges []adminapi.Range) string {
	parts := make([]string, len(ranges))
	for index, span := range ranges {
		parts[index] = fmt.Sprintf("%d-%d", span.FromTxid, span.ToTxid)
	}
	return "[" + strings.Join(parts, ",") + "]"
}

// Damage is the destruction of a stored object by a fault.
type Damage struct {
	Time time.Time
	// Key is relative to the store's prefix.
	Key  string
	Kind DamageKind
	// PackTenants is nil unless Key is that of a readable pack. It then has the tenant of each event.
	PackTenants []chain.TenantID
	// IsRollback is set for a record that has an earlier content, which may name objects that are collected.
	IsRollback bool
	// RecoveryTime is when a record whose copies were both destroyed was known to be readable again.
	RecoveryTime time.Time
}

// TrimCopySuffix returns the key of the record of which key is a copy. It returns any other key unchanged.
func TrimCopySuffix(key string) string {
	return strings.TrimSuffix(strings.TrimSuffix(key, ".0"), ".1")
}

// IsRecordCopy reports whether key is one of the two copies of a record.
func IsRecordCopy(key string) bool { return TrimCopySuffix(key) != key }

// DamageKind tells what a Damage destroyed.
type DamageKind int

// The kinds of Damage.
const (
	DataObject DamageKind = iota
	OneRecordCopy
	BothRecordCopies
)

// DiskFault is the loss, rollback or corruption of files on one node.
type DiskFault struct {
	Time time.Time
	Node string
	Kind DiskFaultKind
	// Path is the file in which it flipped a byte, if it did.
	Path string
	// Tenants are those whose database on the disk it may have destroyed.
	Tenants []chain.TenantID
	// ExceedsBound is set if another disk was lost too, so that acknowledged writes may be gone.
	ExceedsBound bool
}

// DiskFaultKind tells which files a DiskFault changed.
type DiskFaultKind int

// The kinds of DiskFault.
const (
	// DiskReplacement erases the disk or rolls it back.
	DiskReplacement DiskFaultKind = iota
	LogDamage
	DatabaseDamage
)

// History is the input of the judge.
type History struct {
	// Calls are in the order of their ends.
	Calls      []*Call
	Damages    []Damage
	DiskFaults []DiskFault
	// ClockFaults are the times of clock steps and suspensions, in order.
	ClockFaults []time.Time
	Downtimes   []Downtime
	// Retentions holds the setting of the node that created each tenant.
	Retentions map[chain.TenantID]time.Duration
}

// Downtime lasts from the end of a process until the next one starts on its machine. End is zero until then.
type Downtime struct {
	Machine    string
	Start, End time.Time
}

// Violation is a broken promise. Kind is a stable name for the rule.
type Violation struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}
