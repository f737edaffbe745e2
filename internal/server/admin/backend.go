package admin

import (
	"context"
	"io"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// Backend is the node behind the admin API. Object keys in results and errors are
// relative to the store prefix; the API converts them to bucket keys.
type Backend interface {
	SourceBackend
	ReportBackend
	PurgeBackend
	// PlaceTenant returns the node that should own a new tenant, which is none of the excluded node ids.
	PlaceTenant(ctx context.Context, excluded []string) (peer.Address, error)
	// IsDraining reports whether this node refuses new tenants. Create, Import and Fork then fail
	// with failure.NotOwner before they have an effect.
	IsDraining() bool
	// Create makes an empty tenant on this node. The options are valid and PageSize is set.
	Create(ctx context.Context, name string, options adminapi.CreateRequest) (Tenant, error)
	// Import makes a tenant on this node from a SQLite file or a SQL dump. A dry run has only a report.
	Import(
		ctx context.Context, name string, input io.Reader, options adminapi.ImportOptions,
	) (Tenant, adminapi.ImportReport, error)
	// Fork makes a tenant on this node from a source that any node may own. It also
	// returns the position that the point resolved to.
	Fork(ctx context.Context, request ForkRequest) (Tenant, chain.Position, error)

	// ListTenants returns the tenants whose names sort after the given one,
	// and the name to continue after, which is "" at the end.
	ListTenants(
		ctx context.Context, after string, limit int, includeDeleted bool,
	) (tenants []adminapi.TenantEntry, next string, err error)
	// FindTenants is listing.Service.FindTenants.
	FindTenants(ctx context.Context, query adminapi.TenantQuery, cursor string, limit int) (adminapi.TenantList, error)
	// ExplainNameReuse adds the earlier tenants of name to pointErr, if one of them may have point.
	ExplainNameReuse(ctx context.Context, name string, point chain.Point, pointErr error) error
	// LocalStatuses returns the status of each tenant of this node, without I/O.
	LocalStatuses() []adminapi.TenantStatus
	// Positions returns the positions of this node's tenants that are not deleted, without I/O.
	Positions() []adminapi.TenantPosition
	// NodeStatus describes this node. The API fills in its Health.
	NodeStatus() adminapi.NodeStatus
	// Health must answer promptly even if the store does not.
	Health(ctx context.Context) adminapi.Health

	// Drain stops placement on this node and moves all its tenants to other nodes.
	Drain(ctx context.Context) (adminapi.DrainResult, error)
	// RemoveNode declares the machine of an unreachable node gone for good.
	RemoveNode(ctx context.Context, node string) error
	// AcceptLoss recovers the log of node from whatever copies remain.
	AcceptLoss(ctx context.Context, node string, dryRun bool) (adminapi.AcceptLossResult, error)
}

// ForkRequest describes a fork. SourceID is the tenant on which the caller was
// authorised; the fork must fail if SourceName now means another tenant.
type ForkRequest struct {
	SourceName  string         `json:"source_name"`
	SourceID    chain.TenantID `json:"source_id"`
	SourceOwner string         `json:"source_owner"`
	Name        string         `json:"name"`
	Point       chain.Point    `json:"point"`
	// MayReuseName allows Name to be that of a deleted tenant, which may be another customer's.
	MayReuseName bool `json:"may_reuse_name"`
	// SharesLimits makes the fork use the source's share of a node's resources.
	SharesLimits bool `json:"shares_limits,omitempty"`
	// Creator is zero unless an owner token asks for the fork.
	Creator manifest.Creator `json:"creator,omitzero"`
	// Lifetime, if not zero, is the time after which the fork is deleted.
	Lifetime time.Duration `json:"lifetime,omitempty"`
}

// Tenant is what the admin API needs of a tenant that this node owns.
type Tenant interface {
	gateway.Tenant
	ForkRelations
	// GetFeed returns nil unless the tenant follows a file, or did until a cutover.
	GetFeed() Feed
	MarkCalls
	UndoCalls
	DiffReader
	CommitLog
	// GetOwnership returns the same value for as long as this node owns the tenant without interruption.
	GetOwnership() *engine.Ownership
	// UpdateTokens durably applies update to a copy of the revocation state.
	UpdateTokens(ctx context.Context, update func(*manifest.Tokens) error) error

	// Export returns the live database at its latest acknowledged commit.
	Export(ctx context.Context) (View, error)
	Generations(ctx context.Context) ([]adminapi.Generation, error)
	// ResolvePoint waits up to 5 s for point to be published and returns its position.
	ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error)
	// RestoreToFile waits like ResolvePoint, then restores point into a temporary file
	// that is already unlinked. The caller closes it.
	RestoreToFile(ctx context.Context, point chain.Point) (vfs.File, chain.Position, error)

	Sync(ctx context.Context) error
	// Restore restores a point in place. The result has no status.
	Restore(ctx context.Context, parameters adminapi.RestoreParameters) (adminapi.RestoreResult, error)
	Snapshot(ctx context.Context) error
	Compact(ctx context.Context) error
	Verify(ctx context.Context, request adminapi.VerifyRequest) (adminapi.VerifyResult, error)
	// UpdateSettings durably stores those of the valid settings that are set.
	UpdateSettings(ctx context.Context, settings adminapi.TenantSettings) error
	Delete(ctx context.Context) error
	// Move returns once the node with the given id owns the tenant.
	Move(ctx context.Context, node string) error
}

// View is an immutable database state that holds resources until it is closed.
type View interface {
	chain.PageSource
	io.Closer
}
