package manifest

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// DefaultMaxForkCount bounds the live forks that owner tokens make of a tenant without Limits.MaxForkCount.
	DefaultMaxForkCount = 100
	// A deletion can add pages, as to a full-text index. It may exceed the size limit by a quarter plus this amount.
	deletionHeadroomBytes = 1 << 20
)

// Limits restrict what the clients of a tenant may do. Any value but the zero one needs format 5.
type Limits struct {
	// MaxSizeBytes, if not zero, is the size beyond which the database does not grow.
	MaxSizeBytes int64 `json:"max_size_bytes,omitempty"`
	// InitialSizeBytes is the size that the database had when it got MaxSizeBytes. It may be the greater one.
	InitialSizeBytes int64 `json:"initial_size_bytes,omitempty"`
	// MaxForkCount, if not nil, replaces DefaultMaxForkCount, and applies to an administrator's forks too.
	MaxForkCount *int `json:"max_fork_count,omitempty"`
	// ForkQuotaHolder, if not zero, is the tenant whose ForkSlots count the forks of this one.
	ForkQuotaHolder   Share `json:"fork_quota_holder,omitzero"`
	BlocksWrites      bool  `json:"block_writes,omitempty"`
	IsDeleteProtected bool  `json:"delete_protection,omitempty"`
	// InheritsMaxSize and InheritsBlockWrites make MaxSizeBytes and BlocksWrites copies of those of the fork's source.
	InheritsMaxSize     bool `json:"inherits_max_size,omitempty"`
	InheritsBlockWrites bool `json:"inherits_block_writes,omitempty"`
}

// SetMaxSize sets MaxSizeBytes for a database of sizeBytes. Repeating a value gives deletions no new headroom.
func (l *Limits) SetMaxSize(maxSizeBytes, sizeBytes int64) {
	if maxSizeBytes == l.MaxSizeBytes {
		return
	}
	if l.MaxSizeBytes, l.InitialSizeBytes = maxSizeBytes, sizeBytes; maxSizeBytes == 0 {
		l.InitialSizeBytes = 0
	}
}

// Inherit copies from inherited the limits that a fork of sizeBytes does not set itself. It reports whether l has changed.
func (l *Limits) Inherit(inherited Limits, sizeBytes int64) (isChanged bool) {
	previous := *l
	if l.InheritsMaxSize {
		l.SetMaxSize(inherited.MaxSizeBytes, sizeBytes)
	}
	if l.InheritsBlockWrites {
		l.BlocksWrites = inherited.BlocksWrites
	}
	if !reflect.DeepEqual(l.MaxForkCount, inherited.MaxForkCount) {
		l.MaxForkCount = inherited.MaxForkCount
	}
	return *l != previous
}

// ForkSlot counts a fork against a quota, until the fork's manifest is found to be deleted.
type ForkSlot struct {
	Fork       chain.TenantID `json:"fork"`
	ReservedAt chain.Time     `json:"reserved_at"`
}

// HasForkSlot reports whether slots counts fork.
func HasForkSlot(slots []ForkSlot, fork chain.TenantID) bool {
	return slices.ContainsFunc(slots, func(slot ForkSlot) bool { return slot.Fork == fork })
}

// GetForkQuotaHolder returns the tenant whose quota counts the forks of m.
func (m *Manifest) GetForkQuotaHolder() Share {
	return cmp.Or(m.Limits.ForkQuotaHolder, Share{Tenant: m.Tenant, Name: m.Name})
}

// CheckGrowth refuses a change from previousBytes to nextBytes that takes the database of tenant further beyond its limit.
func (l Limits) CheckGrowth(tenant string, previousBytes, nextBytes int64, isDeletion bool) error {
	allowedBytes := l.MaxSizeBytes
	if isDeletion {
		allowedBytes = max(allowedBytes, l.InitialSizeBytes)
		allowedBytes += allowedBytes/4 + deletionHeadroomBytes
	}
	if l.MaxSizeBytes == 0 || nextBytes <= max(previousBytes, allowedBytes) {
		return nil
	}
	return failure.Errorf(failure.QuotaExceeded,
		"tenant %q would have %d bytes, which exceeds its max_size_bytes of %d", tenant, nextBytes, l.MaxSizeBytes)
}

// CheckWritesAllowed refuses a tenant with Limits.BlocksWrites.
func (m *Manifest) CheckWritesAllowed() error {
	if m.Limits.BlocksWrites {
		return failure.Errorf(failure.Conflict, "tenant %q is read-only, because block_writes is set", m.Name)
	}
	return nil
}

// SetRetention stores period as an operator's choice.
func (m *Manifest) SetRetention(period time.Duration) {
	m.Retention = Retention{Period: period, IsExplicit: true}
	if m.ExpiresAt != 0 && m.Origin != nil {
		m.Origin.PermanentRetention = m.Retention
	}
}
