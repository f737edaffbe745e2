package follow

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/copyrecord"
)

// copyDirectory, in data_dir, has the files of initial copies. They outlast a restart, and need no fsync:
// an agent compares their hashes before it resumes, and the last call checks their sum.
const copyDirectory = "source-copies"

// CopyRequest starts or resumes the initial copy for the tenant Name.
type CopyRequest struct {
	Name         string
	Registration sourceapi.Registration
	IsAdmin      bool
}

// Copy is an initial copy on this node. It is safe for concurrent use.
type Copy struct {
	service *Service
	name    string
	files   *resource.FS
	// fileLock orders the uses of the file, and the changes of state.request and state.epoch.
	fileLock contextutil.Mutex

	mutex sync.Mutex
	state copyState
}

type copyState struct {
	request CopyRequest
	// epoch is zero before the first registration, and once the copy has ended.
	epoch                  uint64
	isEnded                bool
	startedAt, lastContact chain.Time
	sizeBytes              int64
}

func (c *Copy) updateState(update func(*copyState)) copyState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.state)
	return c.state
}

func (c *Copy) getState() copyState { return c.updateState(func(*copyState) {}) }

func (c *Copy) getPath() string {
	name := fmt.Sprintf("%s.%d", c.name, c.getState().request.Registration.PageSize)
	return filepath.Join(c.service.options.Config.DataDir, copyDirectory, name)
}

func (s *Service) listCopies() []*Copy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.copies))
}

// FindCopy returns the copy for the tenant name, or failure.NotFound.
func (s *Service) FindCopy(name string) (*Copy, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.copies[name]; found != nil {
		return found, nil
	}
	return nil, s.newNoCopyError(name)
}

func (s *Service) newNoCopyError(name string) error {
	return failure.Errorf(failure.NotFound, "node %s has no running copy for tenant %q; register again", s.options.Config.NodeID, name)
}

// lockCopy returns the copy for name, which it creates if necessary, with its fileLock.
func (s *Service) lockCopy(ctx context.Context, name string) (*Copy, error) {
	for {
		s.mutex.Lock()
		if s.copies[name] == nil {
			now := s.options.Clock.Now()
			s.copies[name] = s.newCopy(name, copyState{startedAt: now, lastContact: now})
		}
		found := s.copies[name]
		s.mutex.Unlock()
		if !found.fileLock.LockUnlessCancelled(ctx) {
			return nil, failure.Errorf(failure.Unavailable, "the copy for tenant %q is being finished: %w", name, ctx.Err())
		}
		if !found.getState().isEnded {
			return found, nil
		}
		found.fileLock.Unlock()
	}
}

// StartCopy ends the earlier sessions of the copy, and keeps its pages.
func (s *Service) StartCopy(ctx context.Context, request CopyRequest) (sourceapi.State, error) {
	c, err := s.lockCopy(ctx, request.Name)
	if err != nil {
		return sourceapi.State{}, err
	}
	defer c.fileLock.Unlock()
	node := s.options.Config.NodeID
	if err = s.options.CheckName(ctx, request.Name, request.IsAdmin); err == nil {
		err = copyrecord.WriteNode(ctx, s.options.Store, request.Name, node)
	}
	if err == nil {
		err = vfs.CreateDirectory(s.options.FS, filepath.Join(s.options.Config.DataDir, copyDirectory))
	}
	previous := c.getState()
	if err != nil {
		if previous.request.Registration.PageSize == 0 || failure.CodeOf(err) == failure.TenantExists {
			c.end()
		}
		return sourceapi.State{}, err
	}
	if previous.request.Registration.PageSize != request.Registration.PageSize {
		c.removeFile()
	}
	state := c.updateState(func(state *copyState) {
		// A random epoch differs from those of an earlier process, and JSON numbers represent it exactly.
		state.request, state.epoch, state.lastContact = request, 1+rand.Uint64N(1<<52), s.options.Clock.Now()
	})
	return sourceapi.State{Session: sourceapi.Session{Name: request.Name, Node: node, Epoch: state.epoch}, Time: state.lastContact}, nil
}

func (c *Copy) removeFile() {
	if err := c.service.options.FS.Remove(c.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("removing the file of an initial copy failed", "tenant", c.name, "error", err)
	}
}

// end needs fileLock.
func (c *Copy) end() {
	c.removeFile()
	c.files.Release()
	c.updateState(func(state *copyState) { state.epoch, state.isEnded = 0, true })
	c.service.mutex.Lock()
	defer c.service.mutex.Unlock()
	delete(c.service.copies, c.name)
}

// lockSession takes fileLock if session is the current one.
func (c *Copy) lockSession(ctx context.Context, session sourceapi.Session) (state copyState, err error) {
	if !c.fileLock.LockUnlessCancelled(ctx) {
		return state, failure.Errorf(failure.Unavailable, "another call uses the copy for tenant %q: %w", c.name, ctx.Err())
	}
	switch state = c.getState(); {
	case state.epoch == 0:
		err = c.service.newNoCopyError(c.name)
	case state.epoch != session.Epoch:
		err = failure.Errorf(failure.SourceFenced, "another agent has registered for tenant %q, with the file %s:%s",
			c.name, state.request.Registration.Host, state.request.Registration.Path)
	default:
		return c.updateState(func(state *copyState) { state.lastContact = c.service.options.Clock.Now() }), nil
	}
	c.fileLock.Unlock()
	return state, err
}

// withFile needs fileLock. use gets the number of whole pages in the file.
func (c *Copy) withFile(pageSize int, use func(file vfs.File, pageCount uint32) error) error {
	file, err := c.files.OpenFile(c.getPath(), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	sizeBytes, err := file.Size()
	if err == nil {
		err = use(file, uint32(sizeBytes/int64(pageSize)))
	}
	if sizeBytes, sizeErr := file.Size(); sizeErr == nil {
		c.updateState(func(state *copyState) { state.sizeBytes = sizeBytes })
	}
	return errors.Join(err, file.Close())
}

// writePages joins consecutive pages into one write, and starts their writeback so that the creation's fsync is short.
func (c *Copy) writePages(ctx context.Context, file vfs.File, pageSize int, patches []chain.PagePatch) error {
	var run []byte
	var offset int64
	flushRun := func() (err error) {
		if len(run) > 0 {
			_, err = file.WriteAt(run, offset)
		}
		run = run[:0]
		return err
	}
	err := decodePages(ctx, patches, pageSize, nil, func(pagePatch chain.PagePatch, image []byte) (err error) {
		if err = c.service.checkPageNumber(pagePatch.Page, pageSize); err != nil {
			return err
		}
		if pageOffset := int64(pagePatch.Page-1) * int64(pageSize); pageOffset != offset+int64(len(run)) || len(run) >= readBufferBytes {
			err, offset = flushRun(), pageOffset
		}
		run = append(run, image...)
		return err
	})
	if err == nil {
		err = flushRun()
	}
	if err == nil {
		err = vfs.IgnoreUnsupported(file.Writeback(vfs.NoWait, 0, 0))
	}
	return err
}

// StagePages writes request's pages into the copy.
func (c *Copy) StagePages(ctx context.Context, request sourceapi.StagedPages) error {
	state, err := c.lockSession(ctx, request.Session)
	if err != nil {
		return err
	}
	defer c.fileLock.Unlock()
	if request.DiscardsEarlier {
		c.removeFile()
	}
	pageSize := state.request.Registration.PageSize
	return c.withFile(pageSize, func(file vfs.File, _ uint32) error { return c.writePages(ctx, file, pageSize, request.Pages) })
}

func newPageReader(file vfs.File, pageSize int) func(firstPage uint32, buffer []byte) error {
	return func(firstPage uint32, buffer []byte) error {
		_, err := file.ReadAt(buffer, int64(firstPage-1)*int64(pageSize))
		return err
	}
}

// ReadPageHashes returns the hashes of the copy's pages. One that was never written is zero.
func (c *Copy) ReadPageHashes(ctx context.Context, request sourceapi.HashRequest) (hashes []chain.Checksum, _ error) {
	state, err := c.lockSession(ctx, request.Session)
	if err != nil {
		return nil, err
	}
	defer c.fileLock.Unlock()
	pageSize := state.request.Registration.PageSize
	err = c.withFile(pageSize, func(file vfs.File, pageCount uint32) (err error) {
		hashes, err = hashPages(request, pageSize, pageCount, newPageReader(file, pageSize))
		return err
	})
	return hashes, err
}

// CommitBatch creates the tenant. That continues if the caller disconnects, since it consumes the pages.
func (c *Copy) CommitBatch(ctx context.Context, batch sourceapi.Batch) (sourceapi.State, error) {
	state, err := c.lockSession(ctx, batch.Session)
	if err != nil {
		return sourceapi.State{}, err
	}
	defer c.fileLock.Unlock()
	options := c.service.options
	if len(batch.Transactions) == 0 {
		return sourceapi.State{Session: batch.Session, Time: options.Clock.Now()}, nil
	}
	last, registration := batch.Transactions[0], state.request.Registration
	if !last.IsResync {
		return sourceapi.State{}, failure.Errorf(failure.InvalidRequest, "the copy for tenant %q ends with a transaction, expected a resync", c.name)
	}
	err = c.withFile(registration.PageSize, func(file vfs.File, _ uint32) error { return c.finishFile(ctx, file, registration.PageSize, last) })
	if err == nil {
		err = options.CheckName(ctx, c.name, state.request.IsAdmin)
	}
	if err != nil {
		return sourceapi.State{}, err
	}
	now := options.Clock.Now()
	creation := Creation{
		Name: c.name, Path: c.getPath(), IsAdmin: state.request.IsAdmin, PageSize: registration.PageSize,
		Base:   chain.Position{Time: min(last.NotAfter, now), PageCount: last.PageCount, Checksum: last.Checksum},
		Source: &manifest.Source{Agent: registration.Agent, Host: registration.Host, Path: registration.Path, Epoch: 1, RegisteredAt: now},
	}
	feed, err := options.CreateTenant(context.WithoutCancel(ctx), creation)
	if c.end(); err != nil {
		return sourceapi.State{}, err
	}
	options.Tasks.Go(func(ctx context.Context) { _ = copyrecord.ForgetNode(ctx, options.Store, c.name) }) // Otherwise it ages.
	feed.markRecordRead()                                                                                 // It has no earlier owner.
	feed.recordContact()
	return feed.confirmState(ctx, 1, true)
}

// finishFile makes file the database that last describes, or fails.
func (c *Copy) finishFile(ctx context.Context, file vfs.File, pageSize int, last sourceapi.Transaction) error {
	if err := c.writePages(ctx, file, pageSize, last.Pages); err != nil {
		return err
	}
	// Only a write reserves disk space, so the file must not grow.
	sizeBytes, err := file.Size()
	if expectedBytes := int64(last.PageCount) * int64(pageSize); err == nil && sizeBytes < expectedBytes {
		err = failure.Errorf(failure.SourceDiverged, "the copy for tenant %q has %d bytes, expected %d", c.name, sizeBytes, expectedBytes)
	} else if err == nil {
		err = file.Truncate(expectedBytes)
	}
	var sum chain.Checksum
	for request := (sourceapi.HashRequest{FirstPage: 1, PageCount: last.PageCount}); err == nil && request.FirstPage <= last.PageCount; {
		var hashes []chain.Checksum
		if hashes, err = hashPages(request, pageSize, last.PageCount, newPageReader(file, pageSize)); err == nil {
			err = ctx.Err()
		}
		for _, hash := range hashes {
			sum = sum.Add(hash)
		}
		request.FirstPage += uint32(len(hashes))
	}
	if err == nil && sum != last.Checksum {
		err = failure.Errorf(failure.SourceDiverged, "the copy for tenant %q has the checksum %s, expected %s", c.name, sum, last.Checksum)
	}
	return err
}

// GetStatus describes the tenant that the copy will become. None of it is backed up.
func (c *Copy) GetStatus() (adminapi.TenantStatus, error) {
	state, now := c.getState(), c.service.options.Clock.Now()
	if state.epoch == 0 {
		return adminapi.TenantStatus{}, c.service.newNoCopyError(c.name)
	}
	registration := state.request.Registration
	return adminapi.TenantStatus{
		Name: c.name, Owner: c.service.options.Config.NodeID, PageSize: registration.PageSize, CreatedAt: state.startedAt.AsTime(),
		LagSeconds: time.Duration(now - state.startedAt).Seconds(),
		SourceStatus: adminapi.SourceStatus{Uncaptured: adminapi.List[adminapi.Range]{}, Source: &adminapi.Source{
			State: adminapi.SourceCopying, Host: registration.Host, Path: registration.Path,
			LastContactAt: state.lastContact.AsTime(), CopiedBytes: state.sizeBytes,
		}},
	}, nil
}

func (s *Service) removeAbandonedCopies() {
	for _, c := range s.listCopies() {
		isAbandoned := func() bool { return time.Duration(s.options.Clock.Now()-c.getState().lastContact) > abandonmentTimeout }
		if isAbandoned() && !c.fileLock.IsLocked() {
			c.fileLock.Lock()
			if isAbandoned() && !c.getState().isEnded {
				c.end()
			}
			c.fileLock.Unlock()
		}
	}
}

// adoptCopyFiles lets the files of an earlier process wait for their agent as long as any other copy.
func (s *Service) adoptCopyFiles() {
	entries, err := s.options.FS.ReadDir(filepath.Join(s.options.Config.DataDir, copyDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("listing the files of initial copies failed", "error", err)
	}
	now := s.options.Clock.Now()
	for _, entry := range entries {
		extension, state := filepath.Ext(entry.Name()), copyState{startedAt: now, lastContact: now}
		if _, err := fmt.Sscanf(extension, ".%d", &state.request.Registration.PageSize); err == nil {
			name := entry.Name()[:len(entry.Name())-len(extension)]
			s.copies[name] = s.newCopy(name, state)
		}
	}
}

func (s *Service) newCopy(name string, state copyState) *Copy {
	return &Copy{service: s, name: name, files: resource.NewFS(s.options.FS, s.options.ReserveDisk(), resource.Normal), state: state}
}
