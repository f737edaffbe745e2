package follow

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// closingTimeout is how long a request waits for the agent to close its time.
	closingTimeout = sourceapi.HeartbeatInterval + 2*time.Second
	pollInterval   = 10 * time.Millisecond
)

// timePlan has the commit times of a batch, and the periods that the manifest must have before them.
type timePlan struct {
	times   []chain.Time
	periods []manifest.SourcePeriod
}

// planTimes times transactions, which follow head. No commit may be at or before closedTime, or after now.
// listed has the periods of the manifest. The agent has confirmed that none of transactions precedes confirmedTime.
func planTimes(
	head chain.Position, closedTime, confirmedTime, now chain.Time, transactions []sourceapi.Transaction, listed []manifest.SourcePeriod,
) (plan timePlan) {
	for index, transaction := range transactions {
		commitTime := max(min(transaction.NotAfter, now), closedTime+1)
		notBefore := transaction.NotBefore
		if notBefore == 0 || notBefore > now.Add(sourceapi.MaxTimeInterval) {
			notBefore = closedTime
		}
		if !transaction.IsResync && transaction.NotAfter > confirmedTime {
			// A killed agent has not stored the watermarks that it sent.
			notBefore = max(notBefore, min(confirmedTime, now))
		}
		txid := head.Txid + chain.Txid(index)
		period := manifest.SourcePeriod{IsCaptured: !transaction.IsResync, Range: chain.Range{
			FromTxid: txid, ToTxid: txid + 1, FromTime: min(notBefore, commitTime) + 1, ToTime: max(transaction.NotAfter, commitTime) - 1,
		}}
		if transaction.IsResync {
			period.FromTime = max(period.FromTime, closedTime+1)
			if changesNothing(transaction, head) {
				period.ToTxid = txid
			}
			// A commit that a paused agent read late has a time after those of the commits that it then missed.
			for _, earlier := range slices.Concat(listed, plan.periods) {
				if earlier.IsCaptured && earlier.ToTime > notBefore {
					period.FromTxid, period.FromTime = min(period.FromTxid, earlier.FromTxid), min(period.FromTime, max(earlier.FromTime, notBefore+1))
				}
			}
			if verified := transaction.Verified; verified.Time > 0 {
				period.FromTxid, period.FromTime = min(period.FromTxid, verified.Txid), min(period.FromTime, verified.Time+1)
			}
		}
		if width := time.Duration(period.ToTime - period.FromTime); width > sourceapi.MaxTimeInterval || transaction.IsResync && width >= 0 {
			plan.addPeriod(period)
		}
		plan.times, closedTime = append(plan.times, commitTime), commitTime
	}
	return plan
}

func (p *timePlan) addPeriod(period manifest.SourcePeriod) {
	if last := len(p.periods) - 1; last >= 0 && p.periods[last].CanMerge(period) {
		p.periods[last] = p.periods[last].Merge(period)
	} else {
		p.periods = append(p.periods, period)
	}
}

// assignTimes returns the commit times of transactions, once the manifest has the periods that those would hide.
func (f *Feed) assignTimes(ctx context.Context, head chain.Position, transactions []sourceapi.Transaction) ([]chain.Time, error) {
	first := transactions[0]
	followsGap := f.tenant.GetManifest().FindSourceClosedTime(head) < head.Time
	if err := f.readRecord(ctx); err != nil {
		return nil, err
	}
	closedTime := f.tenant.GetManifest().FindSourceClosedTime(head, f.getAcceptedWatermark())
	if !first.IsResync || !changesNothing(first, head) {
		closedTime = max(closedTime, head.Time)
	}
	var confirmedTime chain.Time
	if confirmed := f.getAcceptedWatermark().SelectLater(f.tenant.GetManifest().Source.Watermark); confirmed.Txid <= head.Txid && !followsGap {
		confirmedTime = confirmed.Time
	}
	plan := planTimes(head, closedTime, confirmedTime, f.service.options.Clock.Now(), transactions, f.tenant.GetManifest().Source.Periods)
	if len(plan.periods) == 0 {
		return plan.times, nil
	}
	return plan.times, f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
		if !next.IsFollowing() {
			return newFencedError(next)
		}
		next.AddWatermark(f.getAcceptedWatermark())
		for _, period := range plan.periods {
			// The time of the base of a gap proves nothing about the file.
			if followsGap && period.FromTxid == head.Txid {
				period.FromTime = min(period.FromTime, head.Time)
			}
			next.AddSourcePeriod(period)
		}
		if first.IsResync {
			// The times before the period then resolve, whether or not a commit follows.
			closure := next.Source.NewWatermark(head, plan.times[0]-1)
			if changesNothing(first, head) {
				closure.Time++
			}
			next.AddWatermark(closure)
		}
		return nil
	})
}

// Acceptance is the owner's answer to a sourceapi.FileReport.
type Acceptance struct {
	sourceapi.FileReply
	// Watermark, unless Agent is empty, belongs in the record of that agent.
	Agent     string             `json:"agent,omitzero"`
	Watermark manifest.Watermark `json:"watermark,omitzero"`
}

// AcceptReport does no I/O. It accepts only the watermark of a published txid, which the record can never make outdated.
func (f *Feed) AcceptReport(report sourceapi.FileReport) (accepted Acceptance) {
	head := f.tenant.GetHead()
	accepted.FileReply = sourceapi.FileReply{Name: report.Session.Name, Cutover: f.getCutover()}
	m, err := f.checkSession(report.Session)
	if err == nil && hasDiverged(m, head, report.Base) {
		err = newDivergedError(m.Name, head, report.Base)
	}
	if err != nil {
		accepted.Error = failure.From(err)
		return accepted
	}
	accepted.BackupTxid = f.tenant.GetBackupTxid()
	if f.setResyncing(report.IsResyncing); report.IsRemoved {
		f.setFileRemoved(true)
	}
	now := f.service.options.Clock.Now()
	f.recordHeartbeat(heartbeatTimes{arrivalTime: now, minSendTime: min(report.Watermark, now)})
	isPlausible := head.Time < report.Watermark && report.Watermark <= now.Add(sourceapi.MaxTimeInterval)
	if isPlausible && report.Base.Txid == head.Txid && head.Txid <= accepted.BackupTxid {
		accepted.Agent, accepted.Watermark = m.Source.Agent, m.Source.NewWatermark(head, min(report.Watermark, now))
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.accepted = f.accepted.SelectLater(accepted.Watermark)
	}
	return accepted
}

// hasDiverged reports whether base is neither head nor a state from which the agent's commits have led there.
func hasDiverged(m *manifest.Manifest, head chain.Position, base sourceapi.Base) bool {
	if base.Txid >= head.Txid {
		return base != sourceapi.GetBase(head)
	}
	_, crossesGap := m.FindGap(base.Txid, head.Txid)
	return crossesGap
}

// RecordStoredWatermark states that the record of the tenant's agent has stored.
func (f *Feed) RecordStoredWatermark(stored manifest.Watermark) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.accepted, f.stored = f.accepted.SelectLater(stored), f.stored.SelectLater(stored)
}

func (f *Feed) getAcceptedWatermark() manifest.Watermark {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.accepted
}

func (f *Feed) getStoredWatermark() manifest.Watermark {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.stored
}

func (f *Feed) setResyncing(isResyncing bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isResyncing = isResyncing
}

// readRecord learns, once, the watermark that earlier owners have accepted.
func (f *Feed) readRecord(ctx context.Context) error {
	f.mutex.Lock()
	hasReadRecord := f.hasReadRecord
	f.mutex.Unlock()
	if hasReadRecord {
		return nil
	}
	m := f.tenant.GetManifest()
	record, err := f.service.readRecord(ctx, m.Source.Agent)
	if err != nil {
		return failure.Errorf(failure.Unavailable, "read the watermark of tenant %q: %w", m.Name, err)
	}
	f.RecordStoredWatermark(record[m.Tenant])
	f.markRecordRead()
	return nil
}

func (f *Feed) markRecordRead() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasReadRecord = true
}

// findClosedTime returns the time through which the store proves that it has every commit of the file.
func (f *Feed) findClosedTime(m *manifest.Manifest) chain.Time {
	return m.FindSourceClosedTime(f.tenant.GetStoredHead(), f.getStoredWatermark())
}

// WaitUntilClosed returns once the store proves which commit limit selects, or that cannot be expected soon.
func (f *Feed) WaitUntilClosed(ctx context.Context, limit chain.Time) {
	ctx, cancel := context.WithTimeout(ctx, closingTimeout)
	defer cancel()
	for m := f.tenant.GetManifest(); m.IsFollowing() && f.findClosedTime(m) < limit; m = f.tenant.GetManifest() {
		if f.measureSilence() > sourceapi.SilenceTimeout || !contextutil.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// saveWatermark copies the watermark of a silent source into the manifest, which outlasts the agent's record.
func (f *Feed) saveWatermark(ctx context.Context) error {
	stored, saved := f.getStoredWatermark(), f.tenant.GetManifest().Source.Watermark
	if saved.SelectLater(stored) == saved {
		return nil
	}
	return f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
		if next.IsFollowing() {
			next.AddWatermark(stored)
		}
		return nil
	})
}
