// Package metrics exposes the state of a node to Prometheus. No label holds a
// tenant name, so the number of series does not depend on the number of tenants.
package metrics

import (
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/resource"
)

// Snapshot is the state of a node at one scrape. Its uint64 fields are counters.
type Snapshot struct {
	// Node must include its Health.
	Node adminapi.NodeStatus
	// Tenants yields the metrics of lag, protection, pending snapshots and overdue verification.
	Tenants        []adminapi.TenantStatus
	VerifyInterval time.Duration
	// Clock is the node's, and ClockError how far the machine's clock is ahead of it.
	Clock      clock.Clock
	ClockError time.Duration
	// ClockUncertainty is how far a new commit time may be from the true time.
	ClockUncertainty time.Duration

	// OwnerlessTenants is the number of tenants of failed nodes that this node could not reassign because of damage.
	OwnerlessTenants int

	Resources []resource.Usage

	MinFreeDiskBytes  int64
	OpenTenants       int
	ReplicasExpected  int
	ReplicasConnected int
	QuarantinedCopies int

	Commits              uint64
	WritesThrottled      uint64
	WritesRefused        uint64
	Packs                uint64
	Snapshots            uint64
	Compactions          uint64
	Verifications        uint64
	VerificationFailures uint64
	JobFailures          uint64
	Failovers            uint64

	// StoreRequests is keyed by method: PUT, GET, HEAD, LIST or DELETE.
	StoreRequests      map[string]uint64
	StoreErrors        uint64
	StoreBytesSent     uint64
	StoreBytesReceived uint64
}
