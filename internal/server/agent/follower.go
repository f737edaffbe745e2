package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/agent/spool"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

const (
	minRetryDelay = 10 * time.Millisecond
	// maxCallRetryDelay is for an unreachable cluster, and maxRefusalRetryDelay for what needs an operator.
	maxCallRetryDelay    = time.Second
	maxRefusalRetryDelay = 30 * time.Second
	// creationDuration is how long a new file may be empty or not yet in WAL mode without a warning.
	creationDuration = time.Second
)

var (
	// errDiverged means that the spool does not continue the tenant, which must be compared with the file again.
	errDiverged = errors.New("the spool does not continue the tenant")
	// errRemoved ends the following of a file that no longer exists, and whose commits are all published.
	errRemoved = errors.New("the file was removed")
	// errFenced refuses a file that a cutover has made read-only.
	errFenced = failure.Errorf(failure.InvalidRequest, "a cutover has made it read-only; remove it, or exclude it from the pattern")
)

// follower connects one file to one tenant, with a goroutine each for capture, upload and cutover.
type follower struct {
	agent                 *Agent
	name, path, directory string
	logger                *slog.Logger
	// endsOnRefusal makes run return an error that needs an operator, instead of logging it and trying again.
	endsOnRefusal bool
	hasRegistered bool
	// hasSessionEnded is set from the end of a session until the cluster accepts the file again.
	hasSessionEnded bool
	// needsNewEpoch is set once the tenant has a state that the spool lacks, which an agent with a copy of the spool may have sent.
	needsNewEpoch bool
	// fencedError is the answer to fencedRegistration. A repetition would take the tenant during any pause of its agent.
	fencedRegistration sourceapi.Registration
	fencedError        error

	spool  *spool.Spool
	hashes pageHashes
	// captureRequests run on the goroutine of the capture, between its steps.
	captureRequests                                               chan func(*capture)
	captureWake, uploadWake, urgentUpload, cutoverWake, retryWake contextutil.Signal
	bindingMutex                                                  sync.Mutex
	// correctionMutex guards storedCorrection, the correction of the clock that the spool's entries account for.
	correctionMutex  sync.Mutex
	storedCorrection time.Duration

	mutex   sync.Mutex
	binding binding
	// reader is nil while the file is closed. Other goroutines only read its watermark.
	reader                    *walreader.Reader
	walBytes                  int64
	blocksWrites, isResyncing bool
	// isConnected is set while delivered, base and backupTxid describe the tenant.
	isConnected bool
	delivered   spool.Position
	base        sourceapi.Base
	backupTxid  chain.Txid
	onDelivery  contextutil.Broadcast
	// needsConnect is set by a heartbeat that the owner has refused.
	needsConnect bool
	cutover      sourceapi.Cutover
	// isCuttingOver is set from the first step of an attempt until its end.
	isCuttingOver, isCutOver bool
	// Every commit before publishedTime is published, and before pendingTime once pendingTxid is.
	publishedTime, pendingTime time.Time
	pendingTxid                chain.Txid
	// A problem is the message of the last error, or "".
	captureProblem, uploadProblem, startProblem string
}

func (f *follower) updateStatus(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// setProblem logs the start and the end of a problem, and not its repetitions.
func (f *follower) setProblem(problem *string, err error) {
	var previous, next string
	if err != nil {
		next = err.Error()
	}
	f.updateStatus(func() { previous, *problem = *problem, next })
	if next != "" && next != previous && (previous == "" || isRefusal(err) || errors.Is(err, errSpoolFull)) {
		f.logger.Warn("the file is not being backed up", "cause", next)
	} else if next == "" && previous != "" {
		f.logger.Info("the file is being backed up again")
	}
}

func newBackoff(maxDelay time.Duration) *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: minRetryDelay, RandomizationFactor: 0.3, Multiplier: 1.5, MaxInterval: maxDelay}
}

// limitRetryDelay lets only the delay after a refusal grow beyond maxCallRetryDelay.
func limitRetryDelay(delay time.Duration, err error) time.Duration {
	if isRefusal(err) {
		return delay
	}
	return min(delay, maxCallRetryDelay)
}

// waitForRetry ends early if the file appears again.
func (f *follower) waitForRetry(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-f.retryWake:
	case <-time.After(delay):
	}
	return true
}

// run returns when ctx ends or the file is removed, and with endsOnRefusal after a refusal or a cutover.
func (f *follower) run(ctx context.Context) error {
	startTime, retries := time.Now(), newBackoff(maxRefusalRetryDelay)
	for {
		attemptTime := time.Now()
		err := f.followFile(ctx)
		if errors.Is(err, errCutOver) {
			err = errors.Join(err, f.removeSpoolFiles())
		}
		if time.Since(attemptTime) > maxRefusalRetryDelay {
			retries.Reset()
		}
		delay := limitRetryDelay(retries.NextBackOff(), err)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errRemoved) && !f.endsOnRefusal:
			f.reportRemoval(ctx)
			return f.removeSpool()
		case f.endsOnRefusal && f.hasStaleBinding(err):
			if err = f.removeSpoolFiles(); err != nil {
				return err
			}
		case f.endsOnRefusal && (isRefusal(err) || errors.Is(err, errRemoved) || errors.Is(err, fs.ErrPermission)):
			return err
		case errors.Is(err, errCutOver):
			f.logger.Info("the tenant was cut over, and the file is read-only")
			f.updateStatus(func() { f.isCutOver, f.startProblem = true, "" })
			delay = math.MaxInt64
		case !isRefusal(err) || time.Since(startTime) > creationDuration:
			f.setProblem(&f.startProblem, err)
		}
		if !f.waitForRetry(ctx, delay) {
			return nil
		}
		f.updateStatus(func() { f.isCutOver = false })
	}
}

// hasStaleBinding reports whether err refuses the session of an earlier run, which a new import replaces.
func (f *follower) hasStaleBinding(err error) bool {
	code, stored := failure.CodeOf(err), f.getBinding()
	return !f.hasRegistered && !stored.Session.IsCopying() && stored.FenceAttempt == "" &&
		(code == failure.SourceFenced || code == failure.TenantNotFound)
}

func (f *follower) removeSpool() error {
	f.logger.Info("the file was removed; its tenant keeps its history")
	if f.getBinding().FenceAttempt != "" {
		return nil
	}
	return f.removeSpoolFiles()
}

func (f *follower) isFileAbsent() bool {
	_, err := f.agent.options.FS.Stat(f.path)
	return errors.Is(err, fs.ErrNotExist)
}

// followFile opens the spool, and runs until the cluster ends the session or the spool cannot be used.
func (f *follower) followFile(ctx context.Context) (err error) {
	files := f.agent.options.FS
	var stored binding
	if err = readJSON(files, filepath.Join(f.directory, bindingName), &stored); errors.Is(err, fs.ErrNotExist) || err == nil && stored.Path == "" {
		// A file that is refused gets no spool.
		if _, _, err = f.inspectFile(ctx); err == nil {
			err = f.checkSpoolDirectoryUnused()
		}
		if err == nil {
			err = vfs.CreateDirectory(files, f.directory)
		}
	}
	if err != nil {
		return err
	}
	opened, err := spool.Open(files, f.directory, &f.agent.budget)
	if err != nil {
		return err
	}
	f.hashes.table.path, f.hashes.undoLog.path = filepath.Join(f.directory, pageHashesName), filepath.Join(f.directory, undoLogName)
	f.hashes.getFlushedSum = func() chain.Checksum { return opened.GetFlushedState().HashSum }
	f.updateStatus(func() { f.binding, f.spool = stored, opened })
	defer func() {
		f.updateStatus(func() { f.spool, f.isConnected, f.captureProblem, f.uploadProblem = nil, false, "", "" })
		opened.Close()
		err = errors.Join(err, f.hashes.close())
	}()
	state, isUsable := opened.GetState()
	if err = f.hashes.load(state.HashCount, state.HashSum); err != nil {
		return err
	}
	for isUsable = isUsable && stored.PageSize != 0 && f.hashes.sum == state.HashSum; ; isUsable = false {
		if !isUsable {
			err = f.downloadHashes(ctx, errors.Is(err, errDiverged))
		}
		if err == nil && f.hasSessionEnded {
			err = (&uploader{follower: f}).register(ctx)
		}
		if err == nil {
			f.hasSessionEnded = false
			f.setProblem(&f.startProblem, nil)
			err = f.runSession(ctx)
		}
		f.hasSessionEnded = f.hasSessionEnded || isSessionEnded(err)
		if !errors.Is(err, errDiverged) {
			return f.explainSessionEnd(err)
		}
		f.logger.Warn("comparing the file with its tenant again", "cause", err)
		if !contextutil.Sleep(ctx, minRetryDelay) {
			return nil
		}
	}
}

func (f *follower) explainSessionEnd(err error) error {
	switch code := failure.CodeOf(err); {
	case isSessionEnded(err) && !errors.Is(err, errCutOver) && f.isFileAbsent():
		return errRemoved
	case errors.Is(err, errCutOver) && !f.isFenced():
		return failure.Errorf(failure.TenantExists, "tenant %s was cut over, and this file is not its read-only source; rename the file", f.name)
	case code == failure.SourceFenced || code == failure.TenantNotFound:
		return fmt.Errorf("%w; to follow the file anew, stop the agent and remove %s", err, f.describeSpoolFiles())
	}
	return err
}

// openReader refuses a page size that the tenant cannot take.
func (f *follower) openReader(cursor walreader.Cursor, watermark time.Time) (*walreader.Reader, error) {
	if watermark.After(time.Now()) {
		watermark = f.agent.clock.GetStartTime().Add(-1) // The clock has gone back since it was stored.
	}
	reader, err := walreader.Open(f.agent.watcher, f.path, cursor, watermark, f.captureWake.Notify)
	if err != nil {
		return nil, err
	}
	if stored := f.getBinding(); stored.PageSize != 0 && stored.PageSize != reader.PageSize() {
		if stored.Session.IsCopying() {
			return nil, errors.Join(fmt.Errorf("%w: the page size has changed", errDiverged), reader.Close())
		}
		return nil, errors.Join(newPageSizeError(reader.PageSize(), stored.PageSize), reader.Close())
	}
	return reader, nil
}

func newPageSizeError(actual, expected int) error {
	return failure.Errorf(failure.InvalidRequest, "its page size has changed from %d to %d bytes, which a tenant cannot do; "+
		"change it back, or rename the file so that it gets a new tenant", expected, actual)
}

// inspectFile fails unless the file can be followed.
func (f *follower) inspectFile(ctx context.Context) (pageSize int, isFenced bool, err error) {
	reader, err := walreader.Open(f.agent.watcher, f.path, walreader.Cursor{}, time.Now(), func() {})
	if errors.Is(err, fs.ErrNotExist) && f.isFileAbsent() {
		return 0, false, errRemoved
	} else if err != nil {
		return 0, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for retries := newBackoff(maxBusyDelay); ; {
		if _, err = reader.Refresh(); !errors.Is(err, walreader.ErrBusy) || !contextutil.Sleep(ctx, retries.NextBackOff()) {
			return reader.PageSize(), reader.GetCursor().IsFenced, errors.Join(err, reader.Close())
		}
	}
}

func (f *follower) isFenced() bool {
	_, isFenced, err := f.inspectFile(context.Background())
	return err == nil && isFenced
}

// downloadHashes makes the page hashes those of the tenant. Unless the spool has diverged, it delivers it first and keeps it.
func (f *follower) downloadHashes(ctx context.Context, hasDiverged bool) error {
	select {
	case f.agent.starting <- struct{}{}:
		defer func() { <-f.agent.starting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, isPresent := f.spool.GetState()
	uploads := uploader{follower: f}
	if isPresent && !hasDiverged && f.getBinding().PageSize != 0 && state.Base != (sourceapi.Base{}) {
		if err := uploads.deliverSpool(ctx); err != nil {
			return err
		}
		if err := f.readHashes(ctx, !state.IsStaging); err != nil || f.hashes.sum == state.HashSum {
			return err
		}
		return errDiverged
	}
	if err := f.registerFile(ctx, &uploads); err != nil {
		return err
	}
	// A resync that needs no pages of an earlier one can be sent again to another owner.
	if err := f.readHashes(ctx, !f.getBinding().Session.IsCopying()); err != nil {
		return err
	}
	if err := f.spool.Reset(spool.State{
		Base: f.base, HashCount: f.hashes.count, HashSum: f.hashes.sum, IsStaging: f.hashes.sum != f.base.Checksum,
	}); err != nil {
		return err
	}
	if err := f.storeClockCorrection(); err != nil { // It concerns no later entry.
		return err
	}
	return f.updateBinding(func(next *binding) { next.TxidOffset, next.Correction = 0, clockCorrection{} })
}

// registerFile opens a session for the file as it is now.
func (f *follower) registerFile(ctx context.Context, uploads *uploader) error {
	pageSize, isFenced, err := f.inspectFile(ctx)
	if stored := f.getBinding(); err != nil {
		return err
	} else if !stored.Session.IsCopying() && stored.PageSize != pageSize {
		return newPageSizeError(pageSize, stored.PageSize)
	}
	if err = f.updateBinding(func(next *binding) { next.Path, next.PageSize = f.path, pageSize }); err != nil {
		return err
	}
	if err = uploads.register(ctx); err == nil && isFenced && f.getBinding().Session.IsCopying() {
		return errFenced
	}
	return err
}

func (f *follower) readHashes(ctx context.Context, discardsStaged bool) error {
	request := sourceapi.HashRequest{Session: f.getBinding().Session, Base: f.base, FirstPage: 1, PageCount: math.MaxInt32}
	if discardsStaged {
		if err := f.agent.cluster.call(ctx, callTimeout, func(ctx context.Context, node Node) error {
			return node.StagePages(ctx, sourceapi.StagedPages{Session: request.Session, Base: request.Base, DiscardsEarlier: true})
		}); err != nil {
			return err
		}
	}
	for err := f.hashes.load(0, chain.Checksum{}); err == nil; {
		var hashes []chain.Checksum
		if err = f.agent.cluster.call(ctx, callTimeout, func(ctx context.Context, node Node) (err error) {
			hashes, err = node.ReadPageHashes(ctx, request)
			return err
		}); err != nil || len(hashes) == 0 {
			return err
		}
		if err = f.hashes.reserve(f.hashes.count + uint32(len(hashes))); err != nil {
			return err
		}
		for _, hash := range hashes {
			f.hashes.store(request.FirstPage, hash)
			request.FirstPage++
		}
	}
	return nil
}

// runSession captures and uploads. Capture does not wait for the cluster.
func (f *follower) runSession(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.keepCapturing(groupCtx) })
	group.Go(func() error { return (&uploader{follower: f}).run(groupCtx) })
	group.Go(func() error { return f.runCutovers(groupCtx) })
	err := group.Wait()
	f.updateStatus(func() { f.isConnected = false })
	if ctx.Err() != nil {
		// The last commits would otherwise wait for the next start.
		finalCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalUploadTimeout)
		defer cancel()
		if uploads := (uploader{follower: f}); uploads.hasUndeliveredCommits() {
			f.setProblem(&f.uploadProblem, uploads.deliverSpool(finalCtx))
		}
	}
	return err
}

// keepCapturing opens the file again after an error, without which it holds no lock.
func (f *follower) keepCapturing(ctx context.Context) error {
	for retries := newBackoff(maxRefusalRetryDelay); ; {
		startTime := time.Now()
		err := f.runCapture(ctx)
		if time.Since(startTime) > maxRefusalRetryDelay {
			retries.Reset()
		}
		isAbsent := errors.Is(err, fs.ErrNotExist) && f.isFileAbsent()
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, walreader.ErrReplaced):
			retries.Reset()
			err = nil
		case errors.Is(err, errDiverged), f.endsOnRefusal && isRefusal(err):
			return err
		case isAbsent && (f.spool.IsPublished() || f.getBinding().Session.IsCopying()):
			return errRemoved
		case !isAbsent:
			f.setProblem(&f.captureProblem, err)
		}
		delay := limitRetryDelay(retries.NextBackOff(), err)
		for isFirst := true; isFirst || errors.Is(err, errSpoolFull) && f.spool.IsFull(); isFirst = false {
			if !f.waitForRetry(ctx, delay) {
				return nil
			}
		}
	}
}

func (f *follower) countUndeliveredBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.spool.CountBytesAfter(f.delivered)
}
