package localcopy

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	collectionConcurrency = 4
	minRetryDelay         = 250 * time.Millisecond
	maxRetryDelay         = 30 * time.Second
	// An offer follows a restore and uploads a segment, so one that keeps failing is repeated less often.
	minOfferDelay = time.Second
	maxOfferDelay = 30 * time.Minute
	// offersPerVerifyInterval spaces the offers of a copy that its owner could not use. Each costs a verification.
	offersPerVerifyInterval = 4
)

// outcome is the result of an attempt to collect a tenant's retired copies.
type outcome int

const (
	// outcomePending means that no proof has ended yet.
	outcomePending outcome = iota
	// outcomeOffered means that the store lacks a state, and the owner has not answered its offer.
	outcomeOffered
	// outcomeUnproved means that the store lacks a state that the owner could not repair.
	outcomeUnproved
	// outcomeNoManifest is outcomeUnproved for a tenant whose manifest is lost, which its owner may be about to rewrite.
	outcomeNoManifest
	outcomeCollected
)

// Collector deletes retired copies, each once the store is shown to hold all of it.
type Collector struct {
	disk  *Disk
	slots *semaphore.Weighted

	mutex     contextutil.Mutex
	jobs      map[chain.TenantID]*collectionJob
	lastToken uint64
	// isListed is set once every copy that an earlier epoch retired has a job.
	isListed bool
}

// collectionJob exists while something of a tenant is retired. Collector.mutex guards it.
type collectionJob struct {
	wakeup contextutil.Signal
	// logToken is zero unless the log is retired. Each retirement has its own, so that no earlier proof drops it.
	logToken uint64
	// retirementCount shows whether a copy was retired during an attempt.
	retirementCount int
	// attemptTime is the start of the latest attempt.
	attemptTime time.Time
	// The other fields describe the last finished attempt.
	outcome     outcome
	startTime   time.Time
	directories []string
}

func newCollector(disk *Disk) *Collector {
	return &Collector{
		disk: disk, slots: semaphore.NewWeighted(collectionConcurrency), jobs: map[chain.TenantID]*collectionJob{},
	}
}

// AdoptRetiredCopies starts a job for each copy that an earlier epoch retired.
func (c *Collector) AdoptRetiredCopies() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isListed {
		return nil
	}
	paths, err := listPaths(c.disk.options.FS, c.disk.options.Config.DataDir, retiredDirectory)
	for _, path := range paths {
		if id, ok := parseTenantID(path); ok {
			c.scheduleLocked(id)
		}
	}
	c.isListed = err == nil
	return err
}

func (c *Collector) scheduleCollection(id chain.TenantID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduleLocked(id)
}

func (c *Collector) scheduleLocked(id chain.TenantID) *collectionJob {
	job := c.jobs[id]
	if job == nil {
		job = &collectionJob{wakeup: contextutil.NewSignal()}
		c.jobs[id] = job
		c.disk.options.Tasks.Go(func(ctx context.Context) { c.runJob(ctx, id, job) })
	}
	job.retirementCount++
	job.outcome = outcomePending
	job.wakeup.Notify()
	return job
}

// adoptLog retires the log of a detached tenant. The records stay in the node log, so that costs no disk space.
func (c *Collector) adoptLog(id chain.TenantID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if log := c.disk.options.Log; log.OpenTenant(id).Size() == 0 {
		log.RemoveTenant(id)
	} else if c.getLogTokenLocked(id) == 0 {
		c.lastToken++
		c.scheduleLocked(id).logToken = c.lastToken
		log.OpenTenant(id).KeepUnreadable(true)
	}
}

func (c *Collector) releaseLog(id chain.TenantID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if job := c.jobs[id]; job != nil && job.logToken != 0 {
		job.logToken = 0
		c.disk.options.Log.OpenTenant(id).KeepUnreadable(false)
	}
}

func (c *Collector) getLogToken(id chain.TenantID) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getLogTokenLocked(id)
}

func (c *Collector) getLogTokenLocked(id chain.TenantID) uint64 {
	if job := c.jobs[id]; job != nil {
		return job.logToken
	}
	return 0
}

func (c *Collector) holdsLog(id chain.TenantID) bool { return c.getLogToken(id) != 0 }

// dropLog drops the records whose retirement has provedToken, unless the tenant has used them since.
func (c *Collector) dropLog(id chain.TenantID, provedToken uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if provedToken != 0 && c.getLogTokenLocked(id) == provedToken {
		c.jobs[id].logToken = 0
		c.disk.options.Log.RemoveTenant(id)
	}
}

func (c *Collector) runJob(ctx context.Context, id chain.TenantID, job *collectionJob) {
	retryDelays, offerDelays := backoff.NewExponentialBackOff(), backoff.NewExponentialBackOff()
	retryDelays.InitialInterval, retryDelays.MaxInterval = minRetryDelay, maxRetryDelay
	offerDelays.InitialInterval, offerDelays.MaxInterval, offerDelays.Multiplier = minOfferDelay, maxOfferDelay, 2
	for ctx.Err() == nil {
		delay := c.disk.options.Config.VerifyInterval / offersPerVerifyInterval
		switch c.runAttempt(ctx, id, job) {
		case outcomeCollected:
			return
		case outcomePending:
			delay = retryDelays.NextBackOff()
		case outcomeOffered, outcomeNoManifest:
			delay = offerDelays.NextBackOff()
		case outcomeUnproved:
		}
		select {
		case <-job.wakeup:
			retryDelays.Reset()
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// runAttempt collects the copies of id and records the outcome. After outcomeCollected the job no longer exists.
func (c *Collector) runAttempt(ctx context.Context, id chain.TenantID, job *collectionJob) outcome {
	c.mutex.Lock()
	job.wakeup.Reset()
	startTime, retirementCount := time.Now(), job.retirementCount
	job.attemptTime = startTime
	c.mutex.Unlock()
	result, directories, err := c.collectOrOffer(ctx, id)
	if err != nil && ctx.Err() == nil && failure.CodeOf(err) != failure.NotBackedUp {
		slog.Warn("a retired copy is not proved redundant, so it stays",
			"tenant_id", id, "paths", directories, "error", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if job.retirementCount != retirementCount {
		result = outcomePending
	}
	if job.outcome, job.startTime, job.directories = result, startTime, directories; result == outcomeCollected {
		delete(c.jobs, id)
	}
	return result
}

// collectOrOffer has the owner repair what the store lacks, and then tries again. It returns the remaining directories.
func (c *Collector) collectOrOffer(ctx context.Context, id chain.TenantID) (outcome, []string, error) {
	for isOffered := false; ; isOffered = true {
		if err := c.slots.Acquire(ctx, 1); err != nil {
			return outcomePending, nil, err
		}
		attempt := &collection{Copy: c.disk.GetCopy(id), logToken: c.getLogToken(id)}
		err := attempt.deleteRedundantData(ctx)
		c.slots.Release(1)
		switch {
		case err == nil:
			return outcomeCollected, nil, nil
		case !attempt.isFinalError(err):
			return outcomePending, nil, err
		case attempt.reader == nil:
			return outcomeNoManifest, attempt.directories, err
		case isOffered:
			return outcomeUnproved, attempt.directories, err
		}
		offer, err := attempt.buildOffer(ctx)
		if err == nil {
			err = c.disk.options.SendOffer(ctx, offer)
		}
		if err != nil {
			return outcomeOffered, attempt.directories, err
		}
	}
}

// ExpediteCollection returns the tenants whose retired copies have had no final outcome
// from an attempt since startTime, and shortens their delays.
func (c *Collector) ExpediteCollection(startTime time.Time) (pending []chain.TenantID, err error) {
	if err := c.AdoptRetiredCopies(); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, job := range c.jobs {
		if (job.outcome == outcomeUnproved || job.outcome == outcomeNoManifest) && !job.startTime.Before(startTime) {
			continue
		}
		if pending = append(pending, id); job.attemptTime.Before(startTime) || time.Since(job.attemptTime) > maxRetryDelay {
			job.wakeup.Notify()
		}
	}
	return pending, nil
}

// ListUnprovedPaths returns the copies that hold a state or commits that the store lacks.
func (c *Collector) ListUnprovedPaths() ([]string, error) {
	options := c.disk.options
	paths, err := listPaths(options.FS, options.Config.DataDir, retiredDirectory, salvagedDirectory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(paths, func(path string) bool {
		if filepath.Base(filepath.Dir(path)) == salvagedDirectory || filepath.Ext(path) == recordsExtension {
			return false
		}
		id, _ := parseTenantID(path)
		return c.jobs[id] == nil || !slices.Contains(c.jobs[id].directories, path)
	}), err
}
