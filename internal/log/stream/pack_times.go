package stream

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
)

// Only the store's clock shows that every node was paused before a commit, and no pack may publish that commit without
// its range. While no clock is in doubt, a pack has a deadline that the store enforces. Otherwise the writer reads the
// store's clock first. Packs get their final ranges in order, so that none repeats a range which an earlier one replaced.

// clockKeyName is an absent object of each stream. The answer to its GET request has the store's time.
const clockKeyName = "clock"

// clockRetryInterval separates the readings of the store's clock while its answers leave commits unchecked.
const clockRetryInterval = 100 * time.Millisecond

// maxClockRetryCount bounds the heartbeats at that interval which follow a stream's last commit.
const maxClockRetryCount = 24

// clockCheck is how far readings of the store's clock have followed the log.
type clockCheck struct {
	// offset is the end of the log at startTime, when the last reading began.
	offset    uint64
	startTime time.Time
	// last is the verdict of the last pack.
	last *timeVerdict
}

// timeVerdict is what the store's clock has shown of one pack.
type timeVerdict struct {
	// settled is closed once the pack's ranges are final, and checkedTime is set.
	settled chan struct{}
	// checkedTime is the last closed time through which the store has shown or ruled out a pause.
	checkedTime chain.Time
}

func newSettledVerdict(checkedTime chain.Time) *timeVerdict {
	verdict := &timeVerdict{settled: make(chan struct{})}
	verdict.settle(checkedTime)
	return verdict
}

func (v *timeVerdict) settle(checkedTime chain.Time) {
	v.checkedTime = checkedTime
	close(v.settled)
}

// packDeadline is the state of a pack whose upload checks the clock.
type packDeadline struct {
	getDeadline       func() time.Time
	cutTime           time.Time
	previous, verdict *timeVerdict
}

// addTimes follows the scan. It states the uncertain ranges in the directory of next.
func (b *packBuilder) addTimes(ctx context.Context, next *pendingPack) error {
	recorder := b.publisher.options.TimeRecorder
	if recorder == nil {
		return nil
	}
	// The time is read first, because a later correction of it has ranges.
	moment := recorder.ReadMoment()
	if b.publisher.mayUseDeadline() && recorder.BoundError() == (clock.ErrorBound{}) && len(recorder.ListUnstored()) == 0 {
		next.deadline = &packDeadline{
			getDeadline: moment.NewDeadline(), cutTime: time.Now(),
			previous: b.check.last, verdict: &timeVerdict{settled: make(chan struct{})},
		}
		return b.publisher.stateRanges(ctx, next, 0, nil)
	}
	if !contextutil.WaitForEvent(ctx, b.check.last.settled) {
		return ctx.Err()
	}
	hasNewEntries := b.scannedOffset.Load() > b.check.offset
	if hasNewEntries {
		b.check.offset, b.check.startTime = b.log.End(), time.Now()
	}
	if hasNewEntries || recorder.HasUncheckedStep() {
		recorder.ReadStoreClock(ctx, b.writer.id.KeyPrefix()+clockKeyName, time.Now())
	}
	checkedTime, err := b.publisher.addCheckedTimes(ctx, next, b.check.startTime, b.check.last.checkedTime)
	b.check.last = newSettledVerdict(checkedTime)
	return err
}

// addCheckedTimes follows a reading of the store's clock at or after startTime. It returns checkedTime after next.
func (p *publisher) addCheckedTimes(
	ctx context.Context, next *pendingPack, startTime time.Time, checkedTime chain.Time,
) (chain.Time, error) {
	recorder := p.options.TimeRecorder
	if !p.mayStateTimes() {
		p.holdUncheckedCommits(ctx, next, startTime, checkedTime)
	}
	if recorder.IsCheckedSince(startTime) {
		return next.directory.ClosedTime, p.stateRanges(ctx, next, 0, recorder.ListUnstored())
	}
	return checkedTime, p.stateRanges(ctx, next, max(checkedTime, 1), recorder.ListUnstored())
}

// mayStateTimes reports whether packs have format 5, and so a pack.Times.
func (p *publisher) mayStateTimes() bool {
	return p.options.TimeRecorder.FormatGate.Allows(formatgate.RecordFormat) || p.writer.isInFormat5()
}

// holdUncheckedCommits gives the commits of next provisional ranges, unless an answer of the store checks them.
// That writes each tenant's time record twice, so it first reads the store's clock in every phase of one second.
func (p *publisher) holdUncheckedCommits(ctx context.Context, next *pendingPack, startTime time.Time, checkedTime chain.Time) {
	recorder := p.options.TimeRecorder
	retryEnd := time.Now().Add(clock.Resolution)
	for !recorder.IsCheckedSince(startTime) {
		lag := recorder.BoundUncheckedLag()
		if lag == 0 {
			return
		}
		if time.Now().After(retryEnd) || !contextutil.Sleep(ctx, clockRetryInterval) {
			for _, event := range next.directory.Events {
				recorder.HoldUnchecked(event.Tenant, checkedTime, event.Head.Time, lag)
			}
			return
		}
		recorder.ReadStoreClock(ctx, p.writer.id.KeyPrefix()+clockKeyName, time.Now())
	}
}

// stateRanges sets the Times of next, or before format 5 writes the time records. No published pack has added.
func (p *publisher) stateRanges(
	ctx context.Context, next *pendingPack, uncheckedAfter chain.Time, added pack.TenantRanges,
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	recorder, closedTime := p.options.TimeRecorder, next.directory.ClosedTime
	for _, lag := range next.directory.Lagging {
		closedTime = min(closedTime, lag.ClosedTime)
	}
	times := &pack.Times{Tenants: added, Writer: recorder.ListWriterRanges(closedTime), UncheckedAfter: uncheckedAfter}
	next.addedRanges = added
	if !p.mayStateTimes() {
		return recorder.WriteRecords(ctx, times)
	}
	if uncheckedAfter != 0 {
		times.Writer = append(times.Writer, recorder.ListUncheckedRanges(uncheckedAfter)...)
	}
	next.directory.Times = times.WithTenants(p.writer.getPendingRanges().Merge(added))
	return nil
}
