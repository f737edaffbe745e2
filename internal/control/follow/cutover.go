package follow

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// At most one side is writable, because of two rules. The tenant becomes writable only by a manifest write that finds the
// attempt for which the file is fenced. The agent removes a fence only after a manifest write that lacks that attempt.

const (
	// reportTimeout is how long the reply to a report waits for the next step.
	reportTimeout = 5 * time.Second
	// agentTimeout is the silence of the agent after which a cutover is aborted.
	agentTimeout = 2 * sourceapi.SilenceTimeout
	// recheckInterval bounds a wait for a change that Feed.changed does not announce.
	recheckInterval = 200 * time.Millisecond
)

// attempt is what only the running call of CutOver knows. Its fields are guarded by Feed.mutex.
type attempt struct {
	id string
	// verified is the agent's report of sourceapi.StepVerify.
	verified *sourceapi.CutoverReport
	// failure, if not nil, has ended the attempt.
	failure error
	// pausedAt is that of the report of sourceapi.StepFence.
	pausedAt chain.Time
}

// getCutover returns what the agent must do next.
func (f *Feed) getCutover() sourceapi.Cutover {
	running := f.getAttempt()
	switch source := f.tenant.GetManifest().Source; {
	case source.IsCutOver:
		return sourceapi.Cutover{Attempt: source.Cutover.ID, Step: sourceapi.StepDone}
	case source.Cutover.ID != "":
		return sourceapi.Cutover{Attempt: source.Cutover.ID, Step: sourceapi.StepFence}
	case running.id != "" && running.failure == nil:
		return sourceapi.Cutover{Attempt: running.id, Step: sourceapi.StepVerify}
	case source.AbortID != "":
		return sourceapi.Cutover{Attempt: source.AbortID, Step: sourceapi.StepAborted}
	}
	return sourceapi.Cutover{}
}

func (f *Feed) getAttempt() attempt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.attempt
}

// updateAttempt calls update if id is empty or that of the running attempt, and wakes whoever waits for a step.
func (f *Feed) updateAttempt(id string, update func(*attempt)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if id == "" || id == f.attempt.id {
		update(&f.attempt)
	}
	f.changed.NotifyAll()
}

// waitUntil returns once isReached is true, the tenant is unloaded or ctx ends.
func (f *Feed) waitUntil(ctx context.Context, isReached func() bool) error {
	for {
		f.mutex.Lock()
		changed := f.changed.GetChannel()
		f.mutex.Unlock()
		if isReached() {
			return nil
		}
		if err := errors.Join(ctx.Err(), f.tenant.GetClosedError()); err != nil {
			return err
		}
		waitCtx, cancel := context.WithTimeout(ctx, recheckInterval)
		contextutil.WaitForEvent(waitCtx, changed)
		cancel()
	}
}

// CutOver makes the tenant writable, once its agent has fenced the file at the same state. A repetition finishes an
// interrupted call. The result lacks its status.
func (f *Feed) CutOver(ctx context.Context, request adminapi.CutoverRequest) (result adminapi.CutoverResult, err error) {
	name := f.tenant.GetManifest().Name
	if request.Abort {
		err = f.abortAttempt(ctx, "", failure.Errorf(failure.Conflict, "the cutover of tenant %q was aborted", name))
		if err == nil && !f.tenant.GetManifest().IsFollowing() {
			err = failure.Errorf(failure.Conflict, "tenant %q is already cut over, so its file stays read-only", name)
		}
		return result, err
	}
	if !f.cutoverLock.LockUnlessCancelled(ctx) {
		return result, ctx.Err()
	}
	defer f.cutoverLock.Unlock()
	source := f.tenant.GetManifest().Source
	switch {
	case source.IsCutOver:
		return f.describeCutover(result), nil
	case source.Cutover.ID != "" && request.DryRun:
		return result, failure.Errorf(failure.Conflict, "a cutover of tenant %q is under way; repeat or abort it", name)
	}
	id := source.Cutover.ID
	if id == "" {
		id = rand.Text()
	}
	f.updateAttempt("", func(running *attempt) { *running = attempt{id: id} })
	defer f.updateAttempt("", func(running *attempt) { *running = attempt{} })
	if source.Cutover.ID == "" {
		if result, err = f.prepareCutover(ctx, id, request.DryRun); err != nil || request.DryRun {
			return result, err
		}
	}
	progress.Report(ctx, "fence", 0, 0)
	err = f.waitForAgent(ctx, id, func() bool { return f.getCutover() != sourceapi.Cutover{Attempt: id, Step: sourceapi.StepFence} })
	switch {
	case !f.tenant.GetManifest().IsFollowing():
		return f.describeCutover(result), nil
	case err == nil:
		return result, failure.Errorf(failure.Conflict, "the cutover of tenant %q was aborted", name)
	case f.tenant.GetManifest().Source.Cutover.ID == id:
		return result, failure.Errorf(failure.OutcomeUnknown, "the cutover of tenant %q may still finish; repeat or abort it: %s", name, err.Error())
	}
	return result, err
}

func (f *Feed) describeCutover(result adminapi.CutoverResult) adminapi.CutoverResult {
	source := f.tenant.GetManifest().Source
	result.Txid, result.Checksum = source.Watermark.Txid, source.Cutover.Checksum
	if pausedAt := f.getAttempt().pausedAt; pausedAt != 0 {
		result.PauseSeconds = time.Duration(f.service.options.Clock.Now() - pausedAt).Seconds()
	}
	return result
}

// checkLimits refuses to fence a file whose application could not write to the tenant instead. No limit refuses a captured commit.
func (f *Feed) checkLimits() error {
	m := f.tenant.GetManifest()
	return errors.Join(m.CheckWritesAllowed(), m.Limits.CheckGrowth(m.Name, 0, int64(f.tenant.GetHead().PageCount)*int64(m.PageSize), false))
}

// prepareCutover runs the checks of both sides while the application writes, and then records the attempt id.
func (f *Feed) prepareCutover(ctx context.Context, id string, isDryRun bool) (result adminapi.CutoverResult, err error) {
	var schemaCookie uint32
	if err := f.checkLimits(); err != nil {
		return result, err
	}
	err = f.tenant.ReadPages(ctx, func(pages chain.PageSource) (err error) {
		if schemaCookie, err = readSchemaCookie(ctx, pages); err == nil {
			result.Report, err = f.tenant.CheckImport(ctx, pages)
		}
		return err
	})
	if err != nil {
		return result, err
	}
	progress.Report(ctx, "verify", 0, 0)
	if err := f.waitForAgent(ctx, id, func() bool { return f.getAttempt().verified != nil }); err != nil {
		return result, err
	}
	verified := f.getAttempt().verified
	if result.Txid, result.Checksum = verified.Txid, verified.Checksum; isDryRun {
		return result, nil
	}
	// The agent fences the file only with the schema that it has verified, which this proves to be the checked one.
	if headCookie, err := f.readHeadSchemaCookie(ctx); err != nil {
		return result, err
	} else if headCookie != schemaCookie {
		return result, newSchemaChangeError(f.tenant.GetManifest().Name)
	}
	defer f.updateAttempt(id, func(*attempt) {})
	return result, f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
		if next.Source.Epoch != verified.Session.Epoch {
			return failure.Errorf(failure.Unavailable, "another agent has registered for tenant %q during the checks, which had no effect", next.Name)
		}
		if next.Source.Cutover.ID == "" {
			next.Source.Cutover, next.Source.AbortID = manifest.CutoverAttempt{ID: id, SchemaCookie: schemaCookie}, ""
		}
		return f.getAttempt().failure // An abort sets it before its own write.
	})
}

func readSchemaCookie(ctx context.Context, pages chain.PageSource) (uint32, error) {
	firstPage := make([]byte, pages.PageSize())
	err := pages.ReadPages(ctx, 1, firstPage)
	return decodeSchemaCookie(firstPage), err
}

func (f *Feed) readHeadSchemaCookie(ctx context.Context) (schemaCookie uint32, _ error) {
	err := f.tenant.ReadPages(ctx, func(pages chain.PageSource) (err error) {
		schemaCookie, err = readSchemaCookie(ctx, pages)
		return err
	})
	return schemaCookie, err
}

func newSchemaChangeError(name string) error {
	return failure.Errorf(failure.Conflict, "the cutover of tenant %q was aborted, because its schema changed after the checks; repeat it", name)
}

// waitForAgent is waitUntil, but fails with the attempt id, and aborts that if the agent stays silent.
func (f *Feed) waitForAgent(ctx context.Context, id string, isReached func() bool) error {
	startTime := time.Now()
	isSilent := func() bool { return min(time.Since(startTime), f.measureSilence()) > agentTimeout }
	if err := f.waitUntil(ctx, func() bool { return isReached() || f.getAttempt().failure != nil || isSilent() }); err != nil {
		return err
	}
	if m := f.tenant.GetManifest(); f.getAttempt().failure == nil && !isReached() {
		cause := failure.Errorf(failure.Unavailable, "the cutover of tenant %q was aborted, because the agent of %s:%s has been silent for %s; "+
			"start it, which also makes the file writable if it was fenced", m.Name, m.Source.Host, m.Source.Path, agentTimeout)
		if err := f.abortAttempt(ctx, id, cause); err != nil {
			return err
		}
	}
	if cause := f.getAttempt().failure; cause != nil {
		// The write that removes the attempt from the manifest may still be running.
		return errors.Join(f.abortAttempt(ctx, id, cause), cause)
	}
	return nil
}

// abortAttempt ends the attempt id, or any if that is empty. Unless the tenant is cut over afterwards, that attempt never finishes.
func (f *Feed) abortAttempt(ctx context.Context, id string, cause error) error {
	f.updateAttempt(id, func(running *attempt) {
		if running.id != "" && running.failure == nil {
			running.failure = cause
		}
	})
	abortID := rand.Text()
	return f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
		switch source := next.Source; {
		case !next.IsFollowing():
		case id == "":
			source.Cutover, source.AbortID = manifest.CutoverAttempt{}, abortID
		case id == source.Cutover.ID:
			source.Cutover = manifest.CutoverAttempt{}
		}
		return nil
	})
}

// ReportCutover takes the agent's report of a step, and returns the next one.
func (f *Feed) ReportCutover(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.State, error) {
	id := report.Cutover.Attempt
	if id == "" || report.Cutover.Step != sourceapi.StepVerify && report.Cutover.Step != sourceapi.StepFence {
		return sourceapi.State{}, failure.Errorf(failure.InvalidRequest, "the report has attempt %.100q and step %.100q, expected verify or fence", id, report.Cutover.Step)
	}
	if m := f.tenant.GetManifest(); m.IsFollowing() || m.Tenant != report.Session.Tenant {
		if err := f.applyReport(ctx, report); err != nil {
			return sourceapi.State{}, err
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_ = f.waitUntil(waitCtx, func() bool { return f.getCutover() != report.Cutover }) // The agent then repeats its report.
	next := f.getCutover()
	if next.Attempt != id && next.Step != sourceapi.StepDone || next.Step == sourceapi.StepAborted {
		if err := f.abortAttempt(ctx, id, nil); err != nil {
			return sourceapi.State{}, err
		}
		if next = f.getCutover(); next.Step != sourceapi.StepDone {
			next = sourceapi.Cutover{Attempt: id, Step: sourceapi.StepAborted}
		}
	}
	// After this reply the agent removes any fence. It repeats the report if the reply is lost.
	if next.Step == sourceapi.StepAborted && report.Cutover.Step == sourceapi.StepFence && f.tenant.GetManifest().Source.AbortID != "" {
		if err := f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
			next.Source.AbortID = ""
			return nil
		}); err != nil {
			return sourceapi.State{}, err
		}
	}
	state, err := f.confirmState(ctx, report.Session.Epoch, false)
	state.Cutover = next
	return state, err
}

func (f *Feed) applyReport(ctx context.Context, report sourceapi.CutoverReport) error {
	if err := f.lockWriter(ctx); err != nil {
		return err
	}
	defer f.writerLock.Unlock()
	m, err := f.checkSession(report.Session)
	if current := f.tenant.GetManifest(); !current.IsFollowing() && current.Tenant == report.Session.Tenant {
		return nil // A repetition of this report has finished the cutover.
	} else if next := f.getCutover(); err != nil || next.Attempt != report.Cutover.Attempt || next.Step == sourceapi.StepAborted {
		return err
	}
	head, reported := f.tenant.GetHead(), sourceapi.Base{Txid: report.Txid, Checksum: report.Checksum}
	isFenced := report.Cutover.Step == sourceapi.StepFence
	switch {
	case report.Failure != "":
		return f.abortAttempt(ctx, report.Cutover.Attempt, failure.Errorf(failure.Conflict,
			"the cutover of tenant %q was aborted by its agent: %.1000s", m.Name, report.Failure))
	case hasDiverged(m, head, reported) || isFenced && reported.Txid != head.Txid:
		return f.abortAttempt(ctx, report.Cutover.Attempt, failure.Errorf(failure.Conflict,
			"the cutover was aborted, because the file differs: %s", newDivergedError(m.Name, head, reported).Error()))
	case !isFenced:
		f.updateAttempt(report.Cutover.Attempt, func(running *attempt) { running.verified = &report })
		return nil
	}
	return f.finishCutover(ctx, report, head)
}

// finishCutover makes the tenant writable at head. Its duration does not depend on the size of the database.
func (f *Feed) finishCutover(ctx context.Context, report sourceapi.CutoverReport, head chain.Position) error {
	id, m := report.Cutover.Attempt, f.tenant.GetManifest()
	schemaCookie, err := f.readHeadSchemaCookie(ctx)
	if err == nil {
		err = f.tenant.Confirm(ctx, head.Txid, false)
	}
	if err != nil || m.Source.Cutover.ID != id {
		return err
	}
	if schemaCookie != m.Source.Cutover.SchemaCookie {
		return f.abortAttempt(ctx, id, newSchemaChangeError(m.Name))
	}
	clock := f.service.options.Clock
	f.updateAttempt(id, func(running *attempt) { running.pausedAt = report.PausedAt })
	defer f.updateAttempt(id, func(*attempt) {})
	return f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
		if source := next.Source; source.Cutover.ID == id && !source.IsCutOver {
			source.IsCutOver, source.Cutover.Checksum = true, head.Checksum
			next.AddWatermark(source.NewWatermark(head, clock.Now()))
		}
		return nil
	})
}
