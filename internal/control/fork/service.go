// Package fork relates a fork to its source, which any node may own. It resolves and pins the fork's point,
// decides whether the fork shares the source's objects, and carries reports of damage in both directions.
package fork

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/log/stream"
)

// Service makes the calls of one node's forks and sources.
type Service struct {
	Owners ownercall.Client
	Tasks  *task.Group

	// repeatedReports has a key for each running call of repeatDamageReport.
	repeatedReports sync.Map
}

// Tenant is a tenant that this node serves, as the source or the fork to which a call refers.
type Tenant interface {
	GetBackup() *backup.Tenant
	// ResolvePoint waits for point to be published, and returns its position.
	ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error)
	// GetTail returns what the node's stream has of the tenant.
	GetTail() stream.Tail
	// GetResourceOwner returns the owner of the tenant's reservations.
	GetResourceOwner() resource.Owner
}

const (
	resolveMethod       peer.Method[resolveRequest, Base]     = "resolve"
	pinMethod           peer.Method[pinRequest, struct{}]     = "pin"
	slotMethod          peer.Method[slotRequest, struct{}]    = "fork-slot"
	reportObjectsMethod peer.Method[damageReport, struct{}]   = "report-damaged-objects"
	compactTailMethod   peer.Method[chain.TenantID, struct{}] = "compact-tail"
	checkPinsMethod     peer.Method[chain.TenantID, struct{}] = "check-pins"
	sourceDamageMethod  peer.Method[chain.TenantID, struct{}] = "source-damage"
)

// Loader returns the tenant id, or failure.NotOwner if another node owns it.
type Loader func(ctx context.Context, id chain.TenantID) (Tenant, error)

// HandlePeers answers the calls of other nodes' Services with the tenants that load returns.
func HandlePeers(server *peer.Server, load Loader) {
	resolveMethod.Handle(server, load.resolveBase)
	pinMethod.Handle(server, load.pinPoint)
	slotMethod.Handle(server, load.reserveSlot)
	reportObjectsMethod.Handle(server, load.handleDamageReport)
	compactTailMethod.Handle(server, load.compactTail)
	checkPinsMethod.Handle(server, load.checkPins)
	sourceDamageMethod.Handle(server, load.handleSourceDamage)
}
