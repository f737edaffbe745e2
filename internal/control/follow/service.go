package follow

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/watermark"
)

const (
	maintenanceInterval    = 2 * time.Second
	maintenanceConcurrency = 32
	// abandonmentTimeout is the silence after which the pages of a copy or a resync are discarded.
	abandonmentTimeout = 6 * time.Hour
)

// Options holds the dependencies of a Service.
type Options struct {
	Config *config.Config
	Clock  clock.Clock
	FS     vfs.FS
	Store  objectstore.Store
	Tasks  *task.Group
	// ReserveDisk returns an empty reservation for the pages of an initial copy.
	ReserveDisk func() *resource.Reservation
	// CheckName refuses a name that this node cannot give to a new followed tenant.
	CheckName func(ctx context.Context, name string, isAdmin bool) error
	// CreateTenant makes the tenant of a finished copy.
	CreateTenant func(context.Context, Creation) (*Feed, error)
}

// Creation describes the database at Path, which becomes txid 0 of the tenant Name.
type Creation struct {
	Name, Path string
	IsAdmin    bool
	PageSize   int
	Base       chain.Position
	Source     *manifest.Source
}

// Service holds the feeds and the initial copies of one node incarnation.
type Service struct {
	options     Options
	recordReads singleflight.Group

	mutex sync.Mutex
	// feeds has those that follow a file.
	feeds  map[*Feed]struct{}
	copies map[string]*Copy
}

// Start returns a Service whose background work ends with options.Tasks.
func Start(options Options) *Service {
	s := &Service{options: options, feeds: map[*Feed]struct{}{}, copies: map[string]*Copy{}}
	s.adoptCopyFiles()
	options.Tasks.Go(s.runMaintenance)
	return s
}

// NewFeed returns the Feed of tenant, whose manifest has a Source.
func (s *Service) NewFeed(tenant Tenant) *Feed {
	feed := &Feed{service: s, tenant: tenant, id: rand.Text(), loadTime: s.options.Clock.Now(), mismatches: newMismatchLimiter()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feeds[feed] = struct{}{}
	return feed
}

func (s *Service) listFeeds() []*Feed {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.feeds))
}

func (s *Service) runMaintenance(ctx context.Context) {
	for range task.Repeat(ctx, "source maintenance", maintenanceInterval) {
		_ = parallel.ForEach(ctx, s.listFeeds(), maintenanceConcurrency, func(ctx context.Context, feed *Feed) error {
			if err := s.maintainFeed(ctx, feed); err != nil && ctx.Err() == nil {
				slog.Debug("reading or saving the watermark of a source failed and is retried", "error", err)
			}
			return nil
		})
		s.removeAbandonedCopies()
	}
	for _, feed := range s.listFeeds() {
		s.removeFeed(feed)
	}
	for _, running := range s.listCopies() {
		running.files.Release()
	}
}

func (s *Service) maintainFeed(ctx context.Context, feed *Feed) error {
	if m := feed.tenant.GetManifest(); feed.tenant.GetClosedError() != nil || !m.IsFollowing() || m.IsTombstone() {
		s.removeFeed(feed)
		return nil
	}
	// An early read keeps a later store outage from delaying the next batch.
	if err := feed.readRecord(ctx); err != nil || feed.measureSilence() <= sourceapi.SilenceTimeout {
		return err
	}
	if feed.measureSilence() > abandonmentTimeout && feed.lockWriter(ctx) == nil {
		feed.discardStage()
		feed.writerLock.Unlock()
	}
	return feed.saveWatermark(ctx)
}

func (s *Service) removeFeed(feed *Feed) {
	feed.writerLock.Lock()
	feed.discardStage()
	feed.writerLock.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.feeds, feed)
}

// readRecord shares one read among the tenants that a node has just loaded.
func (s *Service) readRecord(ctx context.Context, agent string) (watermark.Record, error) {
	finished := s.recordReads.DoChan(agent, func() (any, error) { return watermark.Read(s.options.Tasks.Context(), s.options.Store, agent) })
	select {
	case result := <-finished:
		record, _ := result.Val.(watermark.Record)
		return record, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// checkPageNumber bounds an initial copy like an import.
func (s *Service) checkPageNumber(page uint32, pageSize int) error {
	if limit := s.options.Config.MaxImportBytes; int64(page)*int64(pageSize) > limit {
		return failure.Errorf(failure.TooLarge, "a database with page %d of %d bytes exceeds max_import_bytes of %d", page, pageSize, limit)
	}
	return nil
}
