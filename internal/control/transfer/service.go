// Package transfer changes the owner of a tenant: by a claim from a failed node, by a move, or by the promotion
// of a standby. It also chooses the standbys, and the moves of a drain and of rebalancing.
package transfer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/admission"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/packcache"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/control/rebalance"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Options holds the parts of a node that a Service uses.
type Options struct {
	Host       Host
	Config     *config.Config
	Clock      clock.Clock
	Tasks      *task.Group
	Store      objectstore.Store
	Packs      *packcache.Cache
	Membership *cluster.Membership
	Placement  *placement.Policy
	Reassigner *failover.Reassigner
	Leader     *replication.Leader
	Log        *nodelog.Log
	Stream     *stream.Writer
	Copies     *localcopy.Disk
	Disk       *resource.Pool
	Writes     *admission.Writes
	// IsStoreHealthy reports whether recent requests to Store have succeeded.
	IsStoreHealthy func() bool
	// MeasureSyncLatency times an fsync in data_dir.
	MeasureSyncLatency func() time.Duration
	// SaveVersions records the manifest versions of the node's tenants in its data directory.
	SaveVersions func()
}

// Host is the set of a node's tenants.
type Host interface {
	// ListTenants returns the served tenants, deleted ones included. A tenant is equal to itself in a later result.
	ListTenants() []Tenant
	// FindTenant returns the served tenant id, or nil.
	FindTenant(id chain.TenantID) Tenant
	// TakeChangedTenants returns the tenants whose state or manifest has changed, or whose database
	// has opened, since its last call.
	TakeChangedTenants() []chain.TenantID
	// ListExecutors returns the executor of each tenant of which the node has anything.
	ListExecutors() []Executor
	// WithExecutor calls use with the one executor of id.
	WithExecutor(id chain.TenantID, use func(Executor) error) error
	// ReconcileTenant serves, claims or retires the tenant id, and CleanUpTenant does so as background work.
	ReconcileTenant(ctx context.Context, id chain.TenantID) error
	CleanUpTenant(ctx context.Context, id chain.TenantID)
	// OpenTenant loads the tenant id, and opens its database unless it is deleted.
	OpenTenant(ctx context.Context, id chain.TenantID) error
	// RecordHandoff keeps the node from serving the tenant id again from a manifest that precedes ownershipEpoch.
	RecordHandoff(id chain.TenantID, ownershipEpoch uint64)
}

// Executor runs the lifecycle of one tenant on this node, whether that is served or not.
type Executor interface {
	GetTarget() *Target
	GetState() lifecycle.State
	// RunTask performs the task that request starts.
	RunTask(ctx context.Context, request lifecycle.EventKind, handlers action.Handlers) error
}

// Detachable is a served tenant whose requests can be paused.
type Detachable interface {
	GetName() string
	GetBackup() *backup.Tenant
	GetLog() *nodelog.TenantLog
	// PauseRequests makes new requests wait for ResumeRequests, and ends the open sessions.
	PauseRequests()
	ResumeRequests()
	// PublishTail publishes the tenant's log entries so far, or fails once the stream stalls.
	PublishTail(ctx context.Context) error
}

// Tenant is a served tenant, as the source of a move or of a standby.
type Tenant interface {
	Detachable
	ID() chain.TenantID
	GetState() lifecycle.State
	IsDeleted() bool
	IsHydrated() bool
	IsOpen() bool
	// CountRequests returns the number of SQL requests that run or wait for a CPU.
	CountRequests() int
	// CloseIfIdle closes the database if it has been unused for idleDuration.
	CloseIfIdle(ctx context.Context, idleDuration time.Duration) error
	// AllowReads admits SQL sessions while requests are paused. They cannot write, and confirm precedes each response.
	AllowReads(confirm func(context.Context) error)
	// ConfirmServing returns nil if this node still owns the tenant.
	ConfirmServing(ctx context.Context) error
	// VerifyBackup performs lifecycle.VerifyBackup.
	VerifyBackup(ctx context.Context) (lifecycle.Event, error)
	// TryBeginRebalancing is false while a requested move or deletion runs. After true, those wait for EndRebalancing.
	TryBeginRebalancing() bool
	EndRebalancing()
	// RunMove performs the task of lifecycle.MoveRequested.
	RunMove(ctx context.Context, handlers action.Handlers) error
}

// Service transfers the tenants of one stream epoch of a node.
type Service struct {
	Options
	usage atomic.Pointer[rebalance.Usage]
	// evacuation starts the task that keeps a drained node empty.
	evacuation sync.Once
}

// Start starts rebalancing and the selection of standbys, which end with Tasks.
func (s *Service) Start() {
	s.Tasks.Go((&rebalancer{service: s}).runRounds)
	s.Tasks.Go(s.maintainStandbys)
}

func (s *Service) isDraining() bool { return s.Membership.Self().Draining }

// The calls from the source of a move to its target.
const (
	copyMethod    peer.Method[chain.TenantID, chain.StreamID] = "copy"
	prepareMethod peer.Method[chain.TenantID, chain.StreamID] = "prepare"
	attachMethod  peer.Method[joinRequest, struct{}]          = "attach"
	openMethod    peer.Method[chain.TenantID, struct{}]       = "open"
)

// HandlePeers answers the calls of moves and standbys with the Service that getService returns.
func HandlePeers(server *peer.Server, getService func() (*Service, error)) {
	peer.HandleWith(server, getService, copyMethod, (*Service).copyForMove)
	peer.HandleWith(server, getService, prepareMethod, (*Service).prepareForMove)
	peer.HandleWith(server, getService, attachMethod, (*Service).joinForMove)
	peer.HandleWith(server, getService, openMethod, (*Service).openAfterMove)
	peer.HandleWith(server, getService, confirmUnloadedMethod, (*Service).confirmUnloaded)
	peer.HandleWith(server, getService, commitHandoffMethod, (*Service).commitHandoff)
	peer.HandleWith(server, getService, openCommittedMethod, (*Service).openCommitted)
	peer.HandleWith(server, getService, followMethod, (*Service).followTenant)
}
