package tenant

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Tenant is a tenant that this node owns. Its database is open only while it is in use.
type Tenant struct {
	manager *Manager
	id      chain.TenantID
	name    string
	log     *nodelog.TenantLog
	// backup is set before the tenant serves a request, but its jobs may start earlier.
	backup atomic.Pointer[backup.Tenant]

	// releasableTxid is the last txid that the backup no longer needs from the
	// log, and releasedTxid the last one that the log was told to discard.
	releasableTxid, releasedTxid atomic.Uint64
	// checkpointedTxid is at most the txid that the closed database file holds.
	checkpointedTxid atomic.Uint64
	maintaining      atomic.Bool
	// filesRemoved is set from removeDisposableFiles until the database is next opened.
	filesRemoved atomic.Bool
	// changing is set during a move, deletion or in-place restore.
	changing atomic.Bool

	openGroup  singleflight.Group
	filesMutex contextutil.Mutex // held while the page store opens or closes; taken before mutex

	mutex     sync.Mutex
	pages     *pagestore.Store
	database  *engine.Database
	userCount int
	lastUsed  time.Time
	// damaged makes the next open rebuild the database from the backup.
	damaged bool
	// resumed is not nil while requests are paused, and is closed to resume them.
	resumed   chan struct{}
	closedErr error
}

func (m *Manager) newTenant(id chain.TenantID, name string) *Tenant {
	return &Tenant{manager: m, id: id, name: name, log: m.Log.OpenTenant(id)}
}

// ID returns the tenant's id.
func (t *Tenant) ID() chain.TenantID { return t.id }

func (t *Tenant) getBackup() *backup.Tenant { return t.backup.Load() }

// Deleted reports whether the tenant is deleted.
func (t *Tenant) Deleted() bool { return t.getBackup().Manifest().IsDeleted() }

// Tokens returns the tenant's token revocation state.
func (t *Tenant) Tokens() manifest.Tokens { return t.getBackup().Manifest().Tokens }

// UpdateTokens durably applies update to the token revocation state.
func (t *Tenant) UpdateTokens(ctx context.Context, update func(*manifest.Tokens) error) error {
	return markOutcomeUnknown(t.getBackup().Update(ctx, func(next *manifest.Manifest) error { return update(&next.Tokens) }))
}

// close ends the tenant's requests and jobs. Later requests fail with cause.
func (t *Tenant) close(cause error) {
	t.mutex.Lock()
	t.closedErr = cause
	t.mutex.Unlock()
	t.resumeRequests()
	if tenantBackup := t.getBackup(); tenantBackup != nil {
		tenantBackup.Close()
	}
	t.closeDatabaseIf(func() bool { return true })
}
