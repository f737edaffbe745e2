package follow

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
)

// statusTimeout bounds the read with which a status of a new owner begins.
const statusTimeout = time.Second

// PrepareStatus lets the next DescribeSource show the watermark of an earlier owner, unless the store is slow.
func (f *Feed) PrepareStatus(ctx context.Context) {
	if f.tenant.GetManifest().IsFollowing() {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		_ = f.readRecord(ctx) // The status then has an earlier time.
	}
}

// DescribeSource adds the source to status, and limits its times to what the agent has confirmed. It does no I/O.
func (f *Feed) DescribeSource(status *adminapi.TenantStatus) {
	m, now := f.tenant.GetManifest(), f.service.options.Clock.Now()
	status.Uncaptured = append(adminapi.List[adminapi.Range]{}, adminapi.NewRanges(m.ListUncapturedRanges())...)
	status.Uncertain = append(adminapi.List[adminapi.Range](nil), adminapi.NewRanges(m.ListUncertainRanges())...)
	if m.Source.IsCutOver && status.BackupTxid >= m.Source.Watermark.Txid {
		return
	}
	backupTime := min(chain.TimeOf(status.BackupTime), f.findClosedTime(m))
	status.BackupTime, status.Restorable = backupTime.AsTime(), slices.Clone(status.Restorable)
	for index, restorable := range status.Restorable {
		if restorable.ToTime.After(status.BackupTime) {
			status.Restorable[index].ToTime = max(backupTime, chain.TimeOf(restorable.FromTime)).AsTime()
		}
	}
	if m.Source.IsCutOver {
		return
	}
	// The file may have a commit of any age since then.
	if age := time.Duration(now - backupTime); age > sourceapi.SilenceTimeout && !m.IsDeleted() {
		status.LagSeconds = max(status.LagSeconds, age.Seconds())
	}
	lastContact := f.findLastContact(m)
	status.Source = &adminapi.Source{
		State: adminapi.SourceFollowing, Host: m.Source.Host, Path: m.Source.Path, LastContactAt: lastContact.AsTime(),
		Cutover: string(f.getCutover().Step),
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Duration(now-lastContact) > sourceapi.SilenceTimeout || f.isFileRemoved {
		status.Source.State, status.Source.FileRemoved = adminapi.SourceSilent, f.isFileRemoved
	} else if f.isResyncing {
		status.Source.State, status.Source.CopiedBytes = adminapi.SourceResyncing, f.stagedBytes
	}
}
