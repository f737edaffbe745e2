package agent

import (
	"context"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
)

// storedOffsetTolerance is how far the clock's offset may move before it is stored again.
const storedOffsetTolerance = 50 * time.Millisecond

// sendHeartbeats closes time for all files with one call, and learns what is published.
func (a *Agent) sendHeartbeats(ctx context.Context) {
	storedOffset, isFailing := a.identity.ClockOffset, false
	for delay := time.Second; contextutil.Sleep(ctx, delay); {
		startTime := time.Now()
		var err error
		for followers := range slices.Chunk(a.listFollowers(), sourceapi.MaxHeartbeatFileCount) {
			if chunkErr := a.sendHeartbeat(ctx, followers); chunkErr != nil {
				err = chunkErr
			}
		}
		if offset := a.clock.GetOffset(); err == nil && (offset-storedOffset).Abs() > storedOffsetTolerance {
			if err = a.storeClockOffset(offset); err == nil {
				storedOffset = offset
			}
		}
		if err == nil {
			a.mutex.Lock()
			a.heartbeatTime = startTime
			a.mutex.Unlock()
		} else if !isFailing && ctx.Err() == nil {
			a.options.Logger.Warn("a heartbeat has failed", "cause", err)
		}
		isFailing, delay = err != nil, sourceapi.HeartbeatInterval-time.Since(startTime)
	}
}

// storeClockOffset first marks the entries that the former offset has timed, since the next process sees no correction.
func (a *Agent) storeClockOffset(offset time.Duration) error {
	for _, file := range a.listFollowers() {
		if err := file.storeClockCorrection(); err != nil {
			return err
		}
	}
	return a.saveIdentity(offset)
}

func (a *Agent) sendHeartbeat(ctx context.Context, followers []*follower) error {
	heartbeat := sourceapi.Heartbeat{Files: make([]sourceapi.FileReport, 0, len(followers))}
	for _, file := range followers {
		if report, isReported := file.buildReport(); isReported {
			heartbeat.Files = append(heartbeat.Files, report)
		}
	}
	if len(heartbeat.Files) == 0 {
		return nil
	}
	var reply sourceapi.HeartbeatReply
	sendTime := time.Now()
	if err := a.cluster.call(ctx, callTimeout, func(ctx context.Context, node Node) (err error) {
		reply, err = node.SendHeartbeat(ctx, heartbeat)
		return err
	}); err != nil {
		return err
	}
	a.cluster.observeTime(sendTime, reply.Time)
	for _, fileReply := range reply.Files {
		a.mutex.Lock()
		file := a.followers[fileReply.Name]
		a.mutex.Unlock()
		if file != nil {
			file.acceptReply(fileReply)
		}
	}
	return nil
}

// buildReport leaves out a file that is not captured and has nothing to publish, so that its tenant shows as silent.
func (f *follower) buildReport() (report sourceapi.FileReport, isReported bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isCutOver {
		// A tenant that follows the file again, as after a recovery, answers that it lacks this Base.
		return sourceapi.FileReport{Session: f.binding.Session, Base: sourceapi.Base{Txid: math.MaxInt64}}, !f.binding.Session.IsCopying()
	}
	if !f.isConnected || f.binding.Session.IsCopying() || f.reader == nil && f.spool.IsPublished() {
		return report, false
	}
	report = sourceapi.FileReport{Session: f.binding.Session, Base: f.base, BackupTxid: f.backupTxid, IsResyncing: f.isResyncing}
	if f.reader == nil {
		return report, true
	}
	// Every commit before the watermark is in the spool by now, so the order of these reads matters.
	watermark := f.reader.GetWatermark()
	state, _ := f.spool.GetState()
	if f.spool.CountBytesAfter(f.delivered) == 0 && state.Cursor.PageCount != 0 {
		report.Watermark = max(f.agent.clock.Convert(watermark), 0)
	}
	if f.pendingTime.IsZero() && state.Cursor.PageCount != 0 {
		f.pendingTime, f.pendingTxid = watermark, state.Base.Txid+f.binding.TxidOffset
	}
	f.advancePublishedTimeLocked()
	return report, true
}

func (f *follower) advancePublishedTimeLocked() {
	if !f.pendingTime.IsZero() && f.backupTxid >= f.pendingTxid {
		if f.pendingTime.After(f.publishedTime) {
			f.publishedTime = f.pendingTime
		}
		f.pendingTime = time.Time{}
	}
}

func (f *follower) acceptReply(reply sourceapi.FileReply) {
	var isCutOver bool
	if f.updateStatus(func() { isCutOver = f.isCutOver }); isCutOver {
		if reply.Error != nil && reply.Error.Code == failure.SourceDiverged {
			f.retryWake.Notify()
		}
		return
	}
	f.updateStatus(func() {
		if reply.Error != nil {
			f.needsConnect = true
		} else if f.isConnected {
			f.backupTxid = max(f.backupTxid, min(reply.BackupTxid, f.base.Txid))
			f.advancePublishedTimeLocked()
		}
	})
	f.announceCutover(reply.Cutover)
	f.uploadWake.Notify()
}

// reportRemoval tells the tenant's owner why its source is about to be silent.
func (f *follower) reportRemoval(ctx context.Context) {
	report := sourceapi.FileReport{IsRemoved: true}
	if f.updateStatus(func() { report.Session, report.Base = f.binding.Session, f.base }); report.Session.IsCopying() {
		return
	}
	_ = f.agent.cluster.call(ctx, callTimeout, func(ctx context.Context, node Node) error {
		_, err := node.SendHeartbeat(ctx, sourceapi.Heartbeat{Files: []sourceapi.FileReport{report}})
		return err
	}) // After a failure the status shows only the silence.
}
