package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

const (
	// pausedDeliveryTimeout bounds the wait for the cluster while the application cannot write.
	pausedDeliveryTimeout = 500 * time.Millisecond
	// fenceTimeout bounds the attempts to find a moment without a running transaction or a backlog.
	fenceTimeout      = 30 * time.Second
	cutoverRetryDelay = 20 * time.Millisecond
)

var errNotCaptured = errors.New("the agent is not capturing the file")

// announceCutover passes on what a reply says. That may be outdated, so only the reply to a report is acted on.
func (f *follower) announceCutover(cutover sourceapi.Cutover) {
	if cutover != (sourceapi.Cutover{}) {
		f.updateStatus(func() { f.cutover = cutover })
		f.cutoverWake.Notify()
	}
}

// runCutovers takes the agent's steps of each attempt. After a restart it first settles the one that may have fenced the file.
func (f *follower) runCutovers(ctx context.Context) error {
	for lastAttempt := ""; ; {
		cutover := sourceapi.Cutover{Attempt: f.getBinding().FenceAttempt, Step: sourceapi.StepFence}
		isResumed := cutover.Attempt != ""
		if !isResumed {
			if !contextutil.WaitForEvent(ctx, f.cutoverWake) {
				return nil
			}
			if f.updateStatus(func() { cutover = f.cutover }); cutover.Attempt == lastAttempt {
				continue
			}
			if cutover.Step == sourceapi.StepAborted {
				// The file may have the fence of an attempt that neither side knows. The reply to this report removes it.
				cutover.Step, isResumed = sourceapi.StepFence, true
			}
		}
		lastAttempt = cutover.Attempt
		if err := f.runCutover(ctx, cutover, isResumed); err != nil && ctx.Err() == nil {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
	}
}

// runCutover returns nil if the attempt ends and the file is still followed.
func (f *follower) runCutover(ctx context.Context, cutover sourceapi.Cutover, isResumed bool) error {
	// An application that closes its only connection after each commit would otherwise interrupt every audit.
	f.updateStatus(func() { f.isCuttingOver = true })
	defer f.captureWake.Notify()
	defer f.updateStatus(func() { f.isCuttingOver = false })
	// verifiedCookie stays nil if an earlier process has verified the file.
	var verifiedCookie *uint32
	for {
		report := sourceapi.CutoverReport{Cutover: cutover}
		var base sourceapi.Base
		var err error
		switch cutover.Step {
		case sourceapi.StepVerify:
			f.logger.Info("verifying the file for a cutover")
			verifiedCookie = new(uint32)
			base, err = f.auditFile(ctx, verifiedCookie)
		case sourceapi.StepFence:
			var pauseTime time.Time
			if base, pauseTime, err = f.fenceFile(ctx, cutover.Attempt, isResumed, verifiedCookie); !pauseTime.IsZero() {
				report.PausedAt = f.agent.clock.Convert(pauseTime)
			}
		case sourceapi.StepDone:
			return errCutOver
		default:
			return f.unfenceFile(ctx)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			report.Failure = err.Error()
			f.logger.Warn("the cutover has failed", "cause", err)
		}
		base = f.convertBase(base)
		report.Txid, report.Checksum = base.Txid, base.Checksum
		if cutover, err = f.sendReport(ctx, report); err != nil {
			return err
		}
	}
}

// sendReport repeats report until the attempt has another step.
func (f *follower) sendReport(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.Cutover, error) {
	for retries := newBackoff(maxCallRetryDelay); ; {
		report.Session = f.getBinding().Session
		state, err := f.agent.cluster.callForState(ctx, callTimeout, func(ctx context.Context, node Node) (sourceapi.State, error) {
			return node.ReportCutover(ctx, report)
		})
		isNext := state.Cutover.Step == sourceapi.StepDone || state.Cutover.Attempt == report.Cutover.Attempt && state.Cutover != report.Cutover
		if err == nil && isNext {
			return state.Cutover, nil
		} else if err != nil {
			// The uploader's registration ends the session if it is over, and replays what the owner has lost.
			f.updateStatus(func() { f.needsConnect = true })
			f.uploadWake.Notify()
		}
		if !contextutil.Sleep(ctx, retries.NextBackOff()) {
			return sourceapi.Cutover{}, ctx.Err()
		}
	}
}

// callCapture runs request on the goroutine of the capture.
func (f *follower) callCapture(ctx context.Context, request func(*capture) error) error {
	result := make(chan error, 1)
	select {
	case f.captureRequests <- func(c *capture) { result <- request(c) }:
		return <-result
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(callTimeout):
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return fmt.Errorf("%w: %s", errNotCaptured, f.captureProblem)
	}
}

// auditFile returns a delivered state that the file had in every page. It sets schemaCookie to that of an earlier one.
func (f *follower) auditFile(ctx context.Context, schemaCookie *uint32) (sourceapi.Base, error) {
	for {
		results := make(chan auditResult, 1)
		err := f.callCapture(ctx, func(c *capture) (err error) {
			if *schemaCookie, err = c.prepareCutover(); err == nil {
				c.startAudit(results)
			}
			return err
		})
		if err == nil {
			result := <-results
			if err = result.err; err == nil {
				return result.base, f.waitForDelivery(ctx, result.base.Txid)
			}
		}
		if !errors.Is(err, errScanInterrupted) && ignoreRetryable(err) != nil || !contextutil.Sleep(ctx, cutoverRetryDelay) {
			return sourceapi.Base{}, err
		}
	}
}

// prepareCutover returns the schema cookie of a file that is captured and can be fenced.
func (c *capture) prepareCutover() (schemaCookie uint32, err error) {
	var problem string
	c.updateStatus(func() { problem = c.captureProblem })
	// A refused file is busy each time that it is opened again.
	if err = c.catchUp(); errors.Is(err, walreader.ErrBusy) && problem != "" && c.scan == nil {
		return 0, fmt.Errorf("%w: %s", errNotCaptured, problem)
	} else if err != nil {
		return 0, err
	}
	if err = c.reader.CheckFenceable(); err != nil {
		return 0, err
	}
	return c.reader.ReadSchemaCookie()
}

// fenceFile returns the delivered state at which the file is read-only. A resumed attempt may have been
// aborted meanwhile, so it only confirms a fence that is there.
func (f *follower) fenceFile(
	ctx context.Context, attempt string, isResumed bool, verifiedCookie *uint32,
) (base sourceapi.Base, pauseTime time.Time, _ error) {
	if err := f.updateBinding(func(next *binding) { next.FenceAttempt = attempt }); err != nil {
		return base, pauseTime, err
	}
	for startTime := time.Now(); ; {
		state, _ := f.spool.GetState()
		deliveryCtx, cancel := context.WithTimeout(ctx, fenceTimeout)
		err := f.waitForDelivery(deliveryCtx, state.Base.Txid)
		if cancel(); err != nil {
			return base, pauseTime, fmt.Errorf("the spool was not delivered within %s", fenceTimeout)
		}
		err = f.callCapture(ctx, func(c *capture) (err error) {
			pauseTime, err = c.fence(ctx, isResumed, verifiedCookie)
			base = c.state.Base
			return err
		})
		if err == nil || ignoreRetryable(err) != nil {
			return base, pauseTime, err
		} else if time.Since(startTime) > fenceTimeout || !contextutil.Sleep(ctx, cutoverRetryDelay) {
			return base, pauseTime, fmt.Errorf("for %s the application was always in a transaction, or the agent behind it", fenceTimeout)
		}
	}
}

// catchUp returns walreader.ErrBusy during a resync, and while commits may be unread.
func (c *capture) catchUp() error {
	if err := c.readCommits(); err != nil || !c.isScanningForResync() && c.reader.IsAtPresent() {
		return err
	}
	return walreader.ErrBusy
}

func (c *capture) fence(ctx context.Context, isResumed bool, verifiedCookie *uint32) (pauseTime time.Time, err error) {
	if err = errors.Join(c.catchUp(), c.reader.CheckFenceable()); err != nil {
		return pauseTime, err
	}
	if isResumed && !c.reader.GetCursor().IsFenced {
		return pauseTime, errors.New("the agent was restarted before it had fenced the file; repeat the cutover")
	}
	if err = c.reader.PauseWrites(); err != nil {
		return pauseTime, err
	}
	defer func() { err = errors.Join(err, c.reader.ResumeWrites()) }()
	if !isResumed {
		pauseTime = time.Now()
	}
	if err = c.catchUp(); err != nil {
		return pauseTime, err
	}
	// The owner would refuse too, but a connection that has seen the fence stays read-only.
	if schemaCookie, err := c.reader.ReadSchemaCookie(); err != nil {
		return pauseTime, err
	} else if verifiedCookie != nil && schemaCookie != *verifiedCookie {
		return pauseTime, errors.New("the schema changed after the checks; repeat the cutover")
	}
	deliveryCtx, cancel := context.WithTimeout(ctx, pausedDeliveryTimeout)
	defer cancel()
	if c.waitForDelivery(deliveryCtx, c.state.Base.Txid) != nil {
		return pauseTime, walreader.ErrBusy
	}
	return pauseTime, c.writeFence(true)
}

// adoptFence takes over the fence of an attempt that was lost with the spool. The owner knows no attempt with the
// new id, so it either reports that the tenant is cut over, or aborts it, which removes the fence.
func (f *follower) adoptFence() error {
	defer f.cutoverWake.Notify()
	return f.updateBinding(func(next *binding) { next.FenceAttempt = cmp.Or(next.FenceAttempt, rand.Text()) })
}

// writeFence needs paused writes.
func (c *capture) writeFence(isFenced bool) error {
	if err := c.reader.SetFenced(isFenced); err != nil {
		return err
	}
	c.isWritingFence = true
	defer func() { c.isWritingFence = false }()
	if err := c.catchUp(); err != nil {
		return err
	}
	return c.storeCursor(false)
}

// unfenceFile follows an abort. It writes even if the file seems writable, because a crash may have left a fence
// beyond the wal-index, which a recovery would commit.
func (f *follower) unfenceFile(ctx context.Context) error {
	for retries := newBackoff(maxCallRetryDelay); f.getBinding().FenceAttempt != ""; {
		err := f.callCapture(ctx, func(c *capture) (err error) {
			if err = c.catchUp(); err != nil {
				return err
			}
			if err = c.reader.PauseWrites(); err != nil {
				return err
			}
			if err = c.catchUp(); err == nil {
				err = c.writeFence(false)
			}
			return errors.Join(err, c.reader.ResumeWrites())
		})
		if err == nil {
			f.logger.Info("the cutover was aborted, and the file is writable; a connection that has seen the fence must be reopened")
			return f.updateBinding(func(next *binding) { next.FenceAttempt = "" })
		} else if ignoreRetryable(err) != nil && ctx.Err() == nil {
			f.logger.Warn("cannot remove the fence of an aborted cutover", "cause", err)
		}
		if !contextutil.Sleep(ctx, retries.NextBackOff()) {
			return ctx.Err()
		}
	}
	return nil
}
