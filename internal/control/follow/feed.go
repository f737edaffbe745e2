// Package follow receives the commits of a SQLite file from its agent: the initial copy, transactions, resyncs,
// watermarks and the cutover. docs/internals/following.md describes the protocol.
package follow

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Tenant is what a Feed needs of a tenant that this node owns.
type Tenant interface {
	// GetManifest returns the last committed manifest, which the caller does not modify.
	GetManifest() *manifest.Manifest
	// UpdateManifest returns once change is stored, no earlier write can take effect, and this node was the owner afterwards.
	UpdateManifest(ctx context.Context, change func(*manifest.Manifest) error) error
	// GetHead returns the last commit, which may not be durable yet, and GetStoredHead the last one in the store.
	GetHead() chain.Position
	GetStoredHead() chain.Position
	GetBackupTxid() chain.Txid
	// GetClosedError returns nil until the tenant is unloaded.
	GetClosedError() error
	// ReadPages calls use with the last commit.
	ReadPages(ctx context.Context, use func(chain.PageSource) error) error
	// WritePages calls use, which may log sizeBytes, as the only writer. A move or deletion waits for it.
	WritePages(ctx context.Context, sizeBytes int64, use func(*pagestore.Store) error) error
	// Confirm is engine.Gate.Confirm.
	Confirm(ctx context.Context, txid chain.Txid, isCommitted bool) error
	// CreateScratchFile returns an unlinked file that reserves its disk space.
	CreateScratchFile() (vfs.File, error)
	// NewAllowance returns an empty charge to the tenant's share of memory.
	NewAllowance() resource.Allowance
	// CheckImport runs the checks of an import on pages.
	CheckImport(ctx context.Context, pages chain.PageSource) (adminapi.ImportReport, error)
}

// Feed is the owner's state of a tenant whose manifest has a Source. It is safe for concurrent use.
type Feed struct {
	service *Service
	tenant  Tenant
	// id is sourceapi.State.Feed, and loadTime the time at which it began.
	id       string
	loadTime chain.Time

	// writerLock orders the calls that change the tenant, its session or stage.
	writerLock contextutil.Mutex
	stage      *stage
	// mismatches has a token for each further wrong result that a relative patch may have.
	mismatches *rate.Limiter
	// cutoverLock orders the calls of CutOver, except aborts.
	cutoverLock contextutil.Mutex

	mutex sync.Mutex
	// accepted is the latest watermark that later commits must respect, and stored the latest that is in the store.
	accepted, stored manifest.Watermark
	hasReadRecord    bool
	lastContact      chain.Time
	// lastHeartbeat is zero until the session has reported the file to this owner.
	lastHeartbeat heartbeatTimes
	isResyncing   bool
	// isFileRemoved is set from the agent's last report of the file until the next registration.
	isFileRemoved bool
	stagedBytes   int64
	attempt       attempt
	// changed follows each step of a cutover.
	changed contextutil.Broadcast
}

func (f *Feed) lockWriter(ctx context.Context) error {
	if !f.writerLock.LockUnlessCancelled(ctx) {
		return failure.Errorf(failure.Unavailable, "another call of the agent of tenant %q is running: %w", f.tenant.GetManifest().Name, ctx.Err())
	}
	return nil
}

// checkSession returns the current manifest if session may feed the tenant.
func (f *Feed) checkSession(session sourceapi.Session) (*manifest.Manifest, error) {
	m := f.tenant.GetManifest()
	switch {
	case session.Tenant != m.Tenant:
		return nil, newOtherTenantError(m, session.Tenant)
	case session.Epoch != m.Source.Epoch || m.Source.IsCutOver:
		return nil, newFencedError(m)
	}
	f.recordContact()
	return m, nil
}

// NewNotFollowedError refuses an agent's call to the tenant name, which never had a source.
func NewNotFollowedError(name string, hasSession bool) error {
	if hasSession {
		return failure.Errorf(failure.SourceFenced, "the name %q now belongs to a tenant that follows no file", name)
	}
	return failure.Errorf(failure.TenantExists, "tenant %q already exists, and follows no file", name)
}

func newOtherTenantError(m *manifest.Manifest, expected chain.TenantID) error {
	return failure.Errorf(failure.SourceFenced, "the name %q now belongs to tenant %s, expected %s", m.Name, m.Tenant, expected)
}

func newFencedError(m *manifest.Manifest) error {
	if m.Source.IsCutOver {
		return failure.Errorf(failure.SourceFenced, "tenant %q was cut over, and follows no file", m.Name)
	}
	return failure.Errorf(failure.SourceFenced, "another agent has registered for tenant %q at %s, with the file %s:%s",
		m.Name, m.Source.RegisteredAt, m.Source.Host, m.Source.Path)
}

func newDivergedError(name string, head chain.Position, base sourceapi.Base) error {
	return failure.Errorf(failure.SourceDiverged, "tenant %q is at txid %d with checksum %s, expected txid %d with %s",
		name, head.Txid, head.Checksum, base.Txid, base.Checksum)
}

// NewReadOnlyError refuses a change of the tenant of m, which follows a file.
func NewReadOnlyError(m *manifest.Manifest) error {
	if m.IsDeleted() {
		return failure.Errorf(failure.Conflict, "tenant %q cannot be undeleted, because it followed the file %s:%s; fork it, or follow that file anew",
			m.Name, m.Source.Host, m.Source.Path)
	}
	return failure.Errorf(failure.Conflict, "tenant %q is read-only, because it follows the file %s:%s; change that file, fork the tenant, or cut it over",
		m.Name, m.Source.Host, m.Source.Path)
}

// confirmState returns the State of the session with epoch, once its position is durable and current.
func (f *Feed) confirmState(ctx context.Context, epoch uint64, isCommitted bool) (sourceapi.State, error) {
	m, head := f.tenant.GetManifest(), f.tenant.GetHead()
	if err := f.tenant.Confirm(ctx, head.Txid, isCommitted); err != nil {
		return sourceapi.State{}, err
	}
	return sourceapi.State{
		Session:  sourceapi.Session{Name: m.Name, Tenant: m.Tenant, Epoch: epoch},
		Position: head, BackupTxid: min(head.Txid, f.tenant.GetBackupTxid()), Time: f.service.options.Clock.Now(), Cutover: f.getCutover(),
		Feed: f.id,
	}, nil
}

func (f *Feed) recordContact() {
	now := f.service.options.Clock.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastContact = now
}

func (f *Feed) setFileRemoved(isRemoved bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isFileRemoved = isRemoved
}

func (f *Feed) getLastCallTime() chain.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lastContact
}

// findLastContact also counts what earlier owners have recorded.
func (f *Feed) findLastContact(m *manifest.Manifest) chain.Time {
	headTime := f.tenant.GetHead().Time
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(f.lastContact, f.stored.Time, m.Source.Watermark.Time, m.Source.RegisteredAt, headTime)
}

func (f *Feed) measureSilence() time.Duration {
	return time.Duration(f.service.options.Clock.Now() - f.findLastContact(f.tenant.GetManifest()))
}
