// Package agent runs beside an application, and delivers each commit of its SQLite files to a followed tenant.
// docs/internals/capture.md describes it.
package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/agent/spool"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

// SpoolFullPolicy says what happens once the spool is full and a WAL has reached its limit.
type SpoolFullPolicy string

// The values of --on-spool-full.
const (
	// RefuseWrites holds the write lock, so that no commit goes uncaptured.
	RefuseWrites SpoolFullPolicy = "refuse_writes"
	// Resync releases the WAL, and lists the period as uncaptured.
	Resync SpoolFullPolicy = "resync"
)

// The defaults of Options.
const (
	DefaultMaxSpoolBytes     = 16 << 30
	DefaultMaxWALBytes       = 1 << 30
	DefaultWriteLockWALBytes = 64 << 20
	DefaultAuditInterval     = 24 * time.Hour
)

// maxStartingFileCount bounds the files that register or download hashes at once.
const maxStartingFileCount = 16

// Options configures an Agent. A zero limit selects its default.
type Options struct {
	// Nodes is not empty. The agent calls one of them, and the next one once that cannot be reached.
	Nodes          []Node
	SpoolDirectory string
	// MaxSpoolBytes bounds the spools of all files together, and MaxWALBytes each WAL while they are full.
	MaxSpoolBytes, MaxWALBytes int64
	OnSpoolFull                SpoolFullPolicy
	// WriteLockWALBytes is how far the agent's own lock may grow a WAL before it takes the write lock to let it restart.
	WriteLockWALBytes int64
	AuditInterval     time.Duration
	Logger            *slog.Logger
	// FS holds the spool, and defaults to vfs.OS.
	FS vfs.FS
	// OnProgress, if not nil, receives the bytes that a copy or a resync has scanned.
	OnProgress func(completedBytes, totalBytes int64)
}

// identity is the content of the file identityName in the spool directory.
type identity struct {
	Agent string `json:"agent"`
	// ClockOffset times the commits that precede the first reply after a start.
	ClockOffset time.Duration `json:"clock_offset_nanoseconds"`
}

const (
	identityName = "_agent.json" // No tenant's name starts with an underscore.
	lockName     = "_lock"
)

// Agent follows files. Only one of FollowDirectory and FollowFile may be called, once.
type Agent struct {
	options          Options
	identity         identity
	host, instanceID string
	lock             vfs.File
	cluster          *cluster
	clock            *sourceapi.Clock
	watcher          *walreader.Watcher
	poller           *poller
	budget           spool.Budget
	starting         chan struct{}

	commitCount, resyncCount, writeLockCount atomic.Int64

	mutex     sync.Mutex
	followers map[string]*follower
	// unnamedFiles has the matching files that cannot get a tenant name.
	unnamedFiles  map[string]bool
	heartbeatTime time.Time
}

// New locks the spool directory, which it creates. The caller calls Close.
func New(options Options) (_ *Agent, err error) {
	options.MaxSpoolBytes, options.MaxWALBytes = cmp.Or(options.MaxSpoolBytes, DefaultMaxSpoolBytes), cmp.Or(options.MaxWALBytes, DefaultMaxWALBytes)
	options.WriteLockWALBytes = cmp.Or(options.WriteLockWALBytes, DefaultWriteLockWALBytes)
	options.OnSpoolFull, options.AuditInterval = cmp.Or(options.OnSpoolFull, RefuseWrites), cmp.Or(options.AuditInterval, DefaultAuditInterval)
	options.Logger, options.FS = cmp.Or(options.Logger, slog.Default()), vfs.OrOS(options.FS)
	a := &Agent{
		options: options, starting: make(chan struct{}, maxStartingFileCount), heartbeatTime: time.Now(),
		followers: map[string]*follower{}, unnamedFiles: map[string]bool{},
	}
	a.budget.LimitBytes = options.MaxSpoolBytes
	if a.host, err = os.Hostname(); err != nil {
		return nil, err
	}
	if err = vfs.CreateDirectory(options.FS, options.SpoolDirectory); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "create the spool directory: %w", err)
	}
	if a.lock, err = options.FS.OpenFile(filepath.Join(options.SpoolDirectory, lockName), os.O_RDWR|os.O_CREATE); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "lock the spool directory: %w", err)
	}
	if err = a.lock.TryLock(); err != nil {
		err = failure.Errorf(failure.Conflict, "another agent uses the spool directory %s: %w", options.SpoolDirectory, err)
	} else if err = a.loadIdentity(); err == nil {
		a.instanceID, err = readInstanceID(options.FS, filepath.Join(options.SpoolDirectory, lockName))
	}
	if err == nil {
		a.watcher, err = walreader.NewWatcher()
	}
	if err != nil {
		return nil, errors.Join(err, a.lock.Close())
	}
	a.clock = sourceapi.NewClock(a.identity.ClockOffset)
	a.cluster = &cluster{nodes: options.Nodes, clock: a.clock}
	a.poller = &poller{watcher: a.watcher, activation: contextutil.NewSignal(), files: map[*polledFile]bool{}}
	return a, nil
}

func (a *Agent) loadIdentity() error {
	err := readJSON(a.options.FS, filepath.Join(a.options.SpoolDirectory, identityName), &a.identity)
	if errors.Is(err, fs.ErrNotExist) {
		a.identity.Agent = rand.Text()
		return a.saveIdentity(0)
	}
	return err
}

func (a *Agent) saveIdentity(clockOffset time.Duration) error {
	return writeJSON(a.options.FS, filepath.Join(a.options.SpoolDirectory, identityName), identity{a.identity.Agent, clockOffset})
}

// Close unlocks the spool directory.
func (a *Agent) Close() error { return errors.Join(a.watcher.Close(), a.lock.Close()) }

func (a *Agent) reportProgress(completedBytes, totalBytes int64) {
	if a.options.OnProgress != nil {
		a.options.OnProgress(completedBytes, totalBytes)
	}
}

// run calls follow beside the shared loops, which end after it. It returns nil if ctx has ended.
func (a *Agent) run(ctx context.Context, follow func(context.Context) error) error {
	go func() { _ = a.watcher.Run() }() // The poller gets the same error, and Close ends it.
	sharedCtx, stopShared := context.WithCancel(context.WithoutCancel(ctx))
	defer stopShared()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.poller.run(sharedCtx) })
	group.Go(func() error { a.sendHeartbeats(sharedCtx); return nil })
	group.Go(func() error {
		defer stopShared()
		return follow(groupCtx)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// FollowFile follows path as the tenant name until ctx ends, which gives false, or the tenant is cut over.
// It fails on an error that waiting would not cure.
func (a *Agent) FollowFile(ctx context.Context, name, path string) (isCutOver bool, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return false, err
	}
	err = a.run(ctx, func(ctx context.Context) error {
		file := a.addFollower(name, path)
		file.endsOnRefusal = true
		return file.run(ctx)
	})
	if errors.Is(err, errCutOver) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("cannot follow %s: %w", path, err)
	}
	return false, nil
}

func (a *Agent) addFollower(name, path string) *follower {
	added := &follower{
		agent: a, name: name, path: path, directory: filepath.Join(a.options.SpoolDirectory, name),
		logger:      a.options.Logger.With("tenant", name, "file", path),
		captureWake: contextutil.NewSignal(), uploadWake: contextutil.NewSignal(), urgentUpload: contextutil.NewSignal(),
		cutoverWake: contextutil.NewSignal(), retryWake: contextutil.NewSignal(), captureRequests: make(chan func(*capture)),
		publishedTime: time.Now(),
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.followers[name] = added
	return added
}

func (a *Agent) listFollowers() []*follower {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	followers := make([]*follower, 0, len(a.followers))
	for _, listed := range a.followers {
		followers = append(followers, listed)
	}
	return followers
}
