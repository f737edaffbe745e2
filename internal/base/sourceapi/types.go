// Package sourceapi defines the protocol by which an agent feeds a followed tenant. Every time in it is a time of the
// cluster's clock, which Clock estimates. docs/internals/following.md describes the protocol.
package sourceapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// The limits and intervals of the protocol.
const (
	// MediaType is the Content-Type of the bodies that have an Encode method.
	MediaType = "application/octet-stream"
	// MaxBodyBytes bounds such a body, and TargetBodyBytes is the size at which an agent should start the next one.
	MaxBodyBytes    = 16 << 20
	TargetBodyBytes = 4 << 20
	// MaxHashedBytes bounds the size of the pages whose hashes one call returns.
	MaxHashedBytes = 64 << 20
	// MaxHeartbeatFileCount bounds Heartbeat.Files.
	MaxHeartbeatFileCount = 20_000
	// HeartbeatInterval is the time between an agent's heartbeats. Each costs one write to the store.
	HeartbeatInterval = 3 * time.Second
	// SilenceTimeout is the time without a call after which a source is silent.
	SilenceTimeout = 10 * time.Second
	// MaxTimeInterval is the widest interval of a Transaction whose time counts as known.
	MaxTimeInterval = time.Second
)

// Registration starts a Session, and ends every earlier one of the tenant. It first waits until that has been silent for
// SilenceTimeout. If it is not, the call fails with conflict, or with source_fenced if both have the same Agent and its heartbeats go on.
type Registration struct {
	// Agent has 1 to 64 letters and digits. It is random, and the same for all files in one agent's heartbeats.
	Agent string `json:"agent"`
	// Host and Path identify the file. Another Host needs the admin token, or the Tenant and Agent of the last session.
	Host     string `json:"host"`
	Path     string `json:"path"`
	PageSize int    `json:"page_size"`
	// Tenant, if not zero, is the tenant that the file has fed. If the name has no such live tenant,
	// the call then fails with tenant_not_found or source_fenced instead of starting a copy.
	Tenant chain.TenantID `json:"tenant,omitzero"`
	// Epoch, if not zero, continues that session of Tenant, Agent, Host and Path without a write to the store.
	// With a Tenant, the call fails with source_fenced once another Agent has registered.
	Epoch uint64 `json:"epoch,omitzero"`
}

// Session authorizes an agent's calls for one tenant. After the session has ended, they fail with source_fenced.
type Session struct {
	// Name is in the path of a call, and not in its body.
	Name string `json:"name"`
	// Tenant is zero during the initial copy, whose pages Node holds. If that node has lost them, a call fails with not_found.
	Tenant chain.TenantID `json:"tenant,omitzero"`
	Node   string         `json:"node,omitzero"`
	Epoch  uint64         `json:"epoch"`
}

// IsCopying reports whether the tenant does not exist yet.
func (s Session) IsCopying() bool { return s.Tenant == chain.TenantID{} }

// State is the reply to a Registration, a Batch and a CutoverReport.
type State struct {
	// Session changes with the Batch that ends the initial copy.
	Session Session `json:"session"`
	// Position is the last durable commit. It is zero during the initial copy.
	Position chain.Position `json:"position"`
	// BackupTxid is the published position.
	BackupTxid chain.Txid `json:"backup_txid"`
	// Time was read between the request and the reply. It is the argument of Clock.ObserveReply.
	Time    chain.Time `json:"time"`
	Cutover Cutover    `json:"cutover,omitzero"`
	// Feed changes whenever a node loads the tenant, which loses its staged pages.
	Feed string `json:"feed,omitzero"`
}

// Base is the state of the tenant on which a call is conditional. It is zero during the initial copy.
// On any other state the call fails with source_diverged.
type Base struct {
	Txid     chain.Txid
	Checksum chain.Checksum
}

// GetBase returns the Base that is position.
func GetBase(position chain.Position) Base {
	return Base{Txid: position.Txid, Checksum: position.Checksum}
}

// HashRequest asks for the hashes of the tenant's pages, with the staged pages in place of theirs.
type HashRequest struct {
	Session Session
	Base    Base
	// FirstPage starts at 1. The reply has fewer than PageCount hashes if it reaches MaxHashedBytes or the last page.
	FirstPage, PageCount uint32
}

// StagedPages adds pages to the next Transaction that has IsStaged set. It may be repeated, and a later image of a
// page replaces an earlier one. Staged pages outlast a Registration, but not a change of Base or of the owner.
type StagedPages struct {
	Session Session
	Base    Base
	// DiscardsEarlier removes the pages that were staged before.
	DiscardsEarlier bool
	// Pages has only Page and Data, in any order. A patch applies to the page's image in Base, never to a staged one.
	Pages []chain.PagePatch
}

// Transaction is one commit of the application, or the end of a resync or of the initial copy.
type Transaction struct {
	// PageCount and Checksum describe the database afterwards. Another result fails with source_diverged, and keeps the staged pages.
	PageCount uint32
	Checksum  chain.Checksum
	// The commit was made after NotBefore, and at or before NotAfter, which becomes its commit time.
	NotBefore, NotAfter chain.Time
	// IsStaged adds the staged pages, under Pages. It is valid only on the first Transaction of a Batch.
	IsStaged bool
	// IsResync states that the file had this state at NotAfter, and that the commits since NotBefore are unknown.
	// NotBefore is then the last time at which the file certainly had the state Base, or zero. Such a Transaction is
	// alone in its Batch. It takes a txid only if it changes the database; every other Transaction always takes one.
	IsResync bool
	// Verified is set in a resync that corrects a change which bypassed the WAL at an unknown time. The states since
	// Verified may lack that change, so the uncaptured period starts there.
	Verified VerifiedState
	// Pages is as in StagedPages, with patches that apply to the state before this Transaction.
	Pages []chain.PagePatch
}

// VerifiedState says that the tenant equalled the file in every page through Time, when it was at Txid.
type VerifiedState struct {
	Txid chain.Txid `json:"txid"`
	Time chain.Time `json:"time"`
}

// Batch commits transactions in order, and returns once they are durable. After an error some of them may be
// committed. It may be repeated, because the owner skips those that it has. An empty Batch only returns the State,
// whatever its Base.
type Batch struct {
	Session      Session
	Base         Base
	Transactions []Transaction
}

// Heartbeat reports on all of an agent's files that have a tenant.
type Heartbeat struct {
	Files []FileReport
}

// FileReport is one file in a Heartbeat.
type FileReport struct {
	Session Session
	// Base is the last State.Position that the agent has received. The file had that state from
	// its commit through Watermark, which is zero if the agent cannot tell.
	Base      Base
	Watermark chain.Time
	// BackupTxid is the last published position that the agent has received.
	BackupTxid  chain.Txid
	IsResyncing bool
	// IsRemoved is set in the last report of a file that no longer exists.
	IsRemoved bool `json:",omitzero"`
}

// HeartbeatReply omits each file without an error or a cutover, whose FileReport has the current BackupTxid.
type HeartbeatReply struct {
	Time  chain.Time  `json:"time"`
	Files []FileReply `json:"files,omitempty"`
}

// FileReply answers a FileReport.
type FileReply struct {
	Name       string     `json:"name"`
	BackupTxid chain.Txid `json:"backup_txid"`
	Cutover    Cutover    `json:"cutover,omitzero"`
	// Error, if not nil, is what a Batch would fail with. It is source_diverged if the tenant lacks FileReport.Base.
	Error *failure.Error `json:"error,omitempty"`
}

// CutoverStep is what a cutover needs of the agent next.
type CutoverStep string

// The steps of a cutover.
const (
	// StepVerify asks for an audit scan of the file, and then a CutoverReport of this step.
	StepVerify CutoverStep = "verify"
	// StepFence asks the agent to take the write lock, deliver every commit, fence the file, and report this step.
	StepFence CutoverStep = "fence"
	// StepDone is final: the tenant is writable, and the file stays fenced.
	StepDone CutoverStep = "done"
	// StepAborted is final for its attempt, and only the reply to a CutoverReport has it. An agent removes a fence only
	// after this step, or after the reply to a Registration without Epoch that has no Cutover.
	StepAborted CutoverStep = "aborted"
)

// Cutover announces an attempt. It is zero if there is none.
type Cutover struct {
	Attempt string      `json:"attempt"`
	Step    CutoverStep `json:"step"`
}

// CutoverReport states that the agent has completed Cutover.Step, or failed at it. The reply waits a few seconds for the
// next step. The agent repeats the report after an error, and while the reply has the same step.
type CutoverReport struct {
	Session Session `json:"session"`
	Cutover Cutover `json:"cutover"`
	// Txid and Checksum are the delivered state that the audit scan has confirmed, or at which the file is fenced.
	Txid     chain.Txid     `json:"txid"`
	Checksum chain.Checksum `json:"checksum"`
	// PausedAt, in StepFence, is when the agent took the write lock.
	PausedAt chain.Time `json:"paused_at,omitzero"`
	// Failure, if not empty, aborts the attempt with this cause.
	Failure string `json:"failure,omitzero"`
}
