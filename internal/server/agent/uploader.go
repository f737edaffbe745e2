package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent/spool"
)

const (
	// batchInterval is the least time between two batches of a file without a backlog.
	batchInterval = 100 * time.Millisecond
	// minStagedBytesPerSecond extends the timeout of a call that commits staged pages.
	minStagedBytesPerSecond = 1 << 20
	finalUploadTimeout      = 3 * time.Second
)

// uploader delivers a spool in order. It is the only writer of the follower's fields that describe the tenant.
type uploader struct {
	*follower
	// feed is sourceapi.State.Feed of the last reply, and divergence the last call that failed with source_diverged.
	feed       string
	divergence divergence
}

// divergence identifies a failed call by its first entry, and by the feed that has answered the next registration.
type divergence struct {
	position spool.Position
	feed     string
}

// run returns an error only if the session or the spool has ended.
func (u *uploader) run(ctx context.Context) error {
	for retries := newBackoff(maxRefusalRetryDelay); ; {
		startTime := time.Now()
		err := u.deliverSpool(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errDiverged) || isSessionEnded(err) || u.endsOnRefusal && isRefusal(err):
			return err
		case err != nil:
			u.setProblem(&u.uploadProblem, err)
			if !contextutil.Sleep(ctx, limitRetryDelay(retries.NextBackOff(), err)) {
				return nil
			}
			continue
		}
		retries.Reset()
		u.setProblem(&u.uploadProblem, nil)
		if !u.waitForEntries(ctx, startTime.Add(batchInterval)) {
			return nil
		}
	}
}

func (u *uploader) waitForEntries(ctx context.Context, batchTime time.Time) bool {
	if !contextutil.WaitForEvent(ctx, u.uploadWake) {
		return false
	}
	if delay := time.Until(batchTime); delay > 0 && u.countUndeliveredBytes() < spool.EntryBytes {
		select {
		case <-u.urgentUpload:
		case <-time.After(delay):
		}
	}
	return true
}

// deliverSpool sends at least the entries that the spool has now, and releases what is published.
func (u *uploader) deliverSpool(ctx context.Context) error {
	needsConnect := false
	u.updateStatus(func() { needsConnect, u.needsConnect = u.needsConnect || !u.isConnected, false })
	if needsConnect || u.countUndeliveredBytes() > 0 && !u.agent.clock.IsConfirmed() {
		if err := u.connect(ctx); err != nil {
			u.updateStatus(func() { u.needsConnect = true })
			return err
		}
	}
	for remainingBytes := u.countUndeliveredBytes(); ; {
		if err := u.releaseSpool(); err != nil || remainingBytes <= 0 {
			return err
		}
		entries, err := u.readSpool(u.delivered)
		if err != nil || len(entries) == 0 {
			return err
		}
		remainingBytes -= u.countUndeliveredBytes() - u.spool.CountBytesAfter(entries[len(entries)-1].End)
		for len(entries) > 0 {
			count, err := u.sendEntries(ctx, entries)
			if err != nil {
				return u.handleSendError(ctx, entries[0], err)
			}
			entries = entries[count:]
		}
	}
}

func (u *uploader) readSpool(position spool.Position) ([]spool.Entry, error) {
	entries, err := u.spool.Read(position)
	if errors.Is(err, spool.ErrDamaged) {
		return nil, fmt.Errorf("%w: %w", errDiverged, err)
	}
	return entries, err
}

func (u *uploader) hasUndeliveredCommits() bool {
	state, _ := u.spool.GetState()
	return !state.IsStaging && state.Base != (sourceapi.Base{}) && u.convertBase(state.Base) != u.base
}

func (u *uploader) releaseSpool() error {
	var backupTxid chain.Txid
	u.updateStatus(func() { backupTxid = max(u.backupTxid, u.binding.TxidOffset) - u.binding.TxidOffset })
	position, err := u.spool.Release(u.delivered, backupTxid)
	u.updateStatus(func() { u.delivered = position })
	return err
}

// handleSendError decides where the delivery continues after the call for entry has failed with err.
func (u *uploader) handleSendError(ctx context.Context, entry spool.Entry, err error) error {
	switch code, isCopying := failure.CodeOf(err), u.getBinding().Session.IsCopying(); {
	case code == failure.SourceDiverged:
		// The owner may only have lost unpublished commits or staged pages, which the spool has.
		if connectErr := u.connect(ctx); connectErr != nil {
			return connectErr
		}
		// After a second failure with one feed, that feed has had every entry.
		previous := u.divergence
		if u.divergence = (divergence{entry.End, u.feed}); u.divergence == previous {
			return fmt.Errorf("%w: %w", errDiverged, err)
		}
		return u.deliverSpool(ctx)
	case isCopying && (code == failure.NotFound || entry.Kind == spool.Resync):
		// The node has lost the staged pages, or may have created the tenant.
		u.updateStatus(func() { u.isConnected = false })
	case isSessionEnded(err):
		// A registration tells a cutover from another agent.
		return errors.Join(u.register(ctx), err)
	}
	return err
}

// register opens or continues the session, and reads the tenant's position.
func (u *uploader) register(ctx context.Context) error {
	stored := u.getBinding()
	registration := sourceapi.Registration{
		Agent: u.agent.identity.Agent, Host: u.agent.host, Path: u.path, PageSize: stored.PageSize, Tenant: stored.Session.Tenant,
	}
	isSameInstance := stored.InstanceID == "" || stored.InstanceID == u.agent.instanceID
	if !stored.Session.IsCopying() && !u.needsNewEpoch && isSameInstance {
		registration.Epoch = stored.Session.Epoch
	}
	if registration == u.fencedRegistration {
		return u.fencedError
	}
	// The owner would take this agent's own heartbeats for those of another one.
	u.updateStatus(func() { u.isConnected = false })
	state, err := u.agent.cluster.callForState(ctx, callTimeout, func(ctx context.Context, node Node) (sourceapi.State, error) {
		return node.RegisterSource(ctx, u.name, registration)
	})
	if failure.CodeOf(err) == failure.SourceFenced {
		u.fencedRegistration, u.fencedError = registration, err
	}
	if err != nil {
		return err
	} else if state.Cutover.Step == sourceapi.StepDone {
		u.updateStatus(func() { u.binding.Session = state.Session }) // Heartbeats watch the tenant.
		return errCutOver
	}
	u.needsNewEpoch, u.feed = false, state.Feed
	u.updateStatus(func() { u.hasRegistered, u.backupTxid = true, 0 })
	return u.acceptState(state, u.delivered)
}

func (u *uploader) acceptState(state sourceapi.State, delivered spool.Position) error {
	wasCopying := u.getBinding().Session.IsCopying()
	if err := u.updateBinding(func(next *binding) { next.Session, next.InstanceID = state.Session, u.agent.instanceID }); err != nil {
		return err
	}
	if wasCopying && !state.Session.IsCopying() {
		u.logger.Info("following the file", "txid", state.Position.Txid)
	}
	u.updateStatus(func() {
		u.base, u.backupTxid, u.delivered = sourceapi.GetBase(state.Position), max(u.backupTxid, state.BackupTxid), delivered
		u.onDelivery.NotifyAll()
	})
	u.announceCutover(state.Cutover)
	return nil
}

// connect finds the entry that continues the tenant.
func (u *uploader) connect(ctx context.Context) error {
	if err := u.register(ctx); err != nil {
		return err
	}
	offset := u.getBinding().TxidOffset
	state, _ := u.spool.GetState()
	position, found, err := u.findEntry(u.spool.FindSegment(max(u.base.Txid, offset)-offset), func(base sourceapi.Base) bool {
		return u.convertBase(base) == u.base
	})
	if errors.Is(err, errDiverged) && u.base.Txid > state.Base.Txid+offset {
		// After an accepted loss the tenant continues from an earlier state, with a much higher txid.
		if position, found, err = u.findEntry(spool.Position{}, func(base sourceapi.Base) bool { return base.Checksum == u.base.Checksum }); err == nil {
			err = u.updateBinding(func(next *binding) { next.TxidOffset = u.base.Txid - found.Txid })
		}
	}
	u.needsNewEpoch = errors.Is(err, errDiverged) && !errors.Is(err, spool.ErrDamaged)
	if err == nil {
		u.updateStatus(func() {
			u.isConnected, u.delivered = true, position
			u.onDelivery.NotifyAll()
		})
	}
	return err
}

// findEntry returns the first position after which the spool has a state that matches.
func (u *uploader) findEntry(position spool.Position, matches func(sourceapi.Base) bool) (spool.Position, sourceapi.Base, error) {
	for {
		entries, err := u.readSpool(position)
		if err != nil {
			return position, sourceapi.Base{}, err
		} else if len(entries) == 0 {
			return position, sourceapi.Base{}, fmt.Errorf("%w, which is at txid %d", errDiverged, u.base.Txid)
		}
		for _, entry := range entries {
			if position = entry.End; entry.Kind != spool.Part && matches(entry.State.Base) {
				return position, entry.State.Base, nil
			}
		}
	}
}

// convertBase gives a Base of the spool the tenant's txid.
func (f *follower) convertBase(base sourceapi.Base) sourceapi.Base {
	if base != (sourceapi.Base{}) {
		base.Txid += f.getBinding().TxidOffset
	}
	return base
}

// sendEntries makes at most one call, and returns the number of entries that it has covered.
func (u *uploader) sendEntries(ctx context.Context, entries []spool.Entry) (count int, err error) {
	first, stored := entries[0], u.getBinding()
	if first.Kind == spool.Commit || first.Kind == spool.Resync {
		return u.sendBatch(ctx, entries)
	}
	staged := sourceapi.StagedPages{Session: stored.Session, Base: u.convertBase(first.Base), DiscardsEarlier: !first.FollowsStaged}
	for count < len(entries) && entries[count].Kind == first.Kind && (count == 0 || first.Kind == spool.StateOnly || entries[count].FollowsStaged) {
		staged.Pages = append(staged.Pages, entries[count].Pages...)
		count++
	}
	if first.Kind != spool.StateOnly {
		err = u.agent.cluster.upload(ctx, countPatchBytes(entries[:count]), func(timeout time.Duration) error {
			return u.agent.cluster.call(ctx, timeout, func(ctx context.Context, node Node) error { return node.StagePages(ctx, staged) })
		})
	}
	if err == nil {
		u.updateStatus(func() { u.delivered = entries[count-1].End })
	}
	return count, err
}

func (u *uploader) sendBatch(ctx context.Context, entries []spool.Entry) (count int, _ error) {
	if err := u.storeClockCorrection(); err != nil {
		return 0, err
	}
	first, stored := entries[0], u.getBinding()
	batch, expected := sourceapi.Batch{Session: stored.Session, Base: u.convertBase(first.Base)}, first.State.Base
	for ; count < len(entries); count++ {
		entry := entries[count]
		if entry.Kind == spool.StateOnly {
			continue
		} else if count > 0 && (entry.Kind != spool.Commit || entry.FollowsStaged || first.Kind == spool.Resync) {
			break
		}
		notBefore, notAfter := stored.Correction.widenInterval(entry)
		batch.Transactions = append(batch.Transactions, sourceapi.Transaction{
			PageCount: entry.State.HashCount, Checksum: entry.State.HashSum, NotBefore: notBefore, NotAfter: notAfter,
			IsStaged: entry.FollowsStaged, IsResync: entry.Kind == spool.Resync, Pages: entry.Pages,
		})
		expected = entry.State.Base
	}
	if first.Kind == spool.Resync && first.NotAfter > stored.Unreported.Verified.Time {
		batch.Transactions[0].Verified = stored.Unreported.Verified
	}
	var commitTimeout time.Duration
	if first.FollowsStaged || first.Kind == spool.Resync {
		commitTimeout = time.Duration(int64(first.State.HashCount)*int64(stored.PageSize)/minStagedBytesPerSecond) * time.Second
	}
	var state sourceapi.State
	err := u.agent.cluster.upload(ctx, countPatchBytes(entries[:count]), func(timeout time.Duration) (err error) {
		state, err = u.agent.cluster.callForState(ctx, timeout+commitTimeout, func(ctx context.Context, node Node) (sourceapi.State, error) {
			return node.SendBatch(ctx, batch)
		})
		return err
	})
	if err != nil {
		return 0, err
	}
	// A repeated batch may find the tenant further on, after a call whose reply was lost.
	if actual, expected := sourceapi.GetBase(state.Position), u.convertBase(expected); actual != expected {
		return 0, failure.Errorf(failure.SourceDiverged, "the tenant is at txid %d after a batch that ends at %d", actual.Txid, expected.Txid)
	}
	if first.Kind == spool.Resync && first.NotAfter >= stored.Unreported.FoundTime {
		if err = u.updateBinding(func(next *binding) {
			if next.Unreported == stored.Unreported {
				next.Unreported = bypassedChange{}
			}
		}); err != nil {
			return 0, err
		}
	}
	return count, u.acceptState(state, entries[count-1].End)
}

func countPatchBytes(entries []spool.Entry) (byteCount int64) {
	for _, entry := range entries {
		for _, page := range entry.Pages {
			byteCount += int64(len(page.Data))
		}
	}
	return byteCount
}

// waitForDelivery returns once the tenant has txid of the spool.
func (f *follower) waitForDelivery(ctx context.Context, txid chain.Txid) error {
	for {
		f.uploadWake.Notify()
		f.urgentUpload.Notify()
		f.mutex.Lock()
		isDelivered, changed := f.isConnected && f.base.Txid >= txid+f.binding.TxidOffset, f.onDelivery.GetChannel()
		f.mutex.Unlock()
		if isDelivered {
			return nil
		} else if !contextutil.WaitForEvent(ctx, changed) {
			return ctx.Err()
		}
	}
}
