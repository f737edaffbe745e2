package usage

import (
	"cmp"
	"context"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Subject is the tenant of an Account.
type Subject interface {
	// GetManifest returns nil while the tenant has none.
	GetManifest() *manifest.Manifest
	// MeasureSizes may be called after the tenant has left the node. Only one call runs at a time.
	// It is repeated after any error but damage and failure.NotOwner.
	MeasureSizes(ctx context.Context) (adminapi.UsageSizes, error)
}

// Account collects the usage of one tenant on one owner. Its methods take no lock, except once for each checkpoint.
type Account struct {
	meter   *Meter
	subject Subject

	requests, commits, rowsWritten atomic.Int64
	// firstChange is the chain.Time of the first change since the last checkpoint, or zero. firstUse is that of the first count.
	firstChange, firstUse atomic.Int64
	// reportedSizes, which only a checkpoint uses, were reported on the day that starts at reportedDay.
	reportedSizes adminapi.UsageSizes
	reportedDay   chain.Time
}

// OpenAccount returns the Account of subject. It needs no closing.
func (m *Meter) OpenAccount(subject Subject) *Account { return &Account{meter: m, subject: subject} }

// CountRequest counts one SQL request.
func (a *Account) CountRequest() {
	a.requests.Add(1)
	a.markUsed()
}

// CountCommits counts commitCount commits that wrote rowCount rows.
func (a *Account) CountCommits(commitCount, rowCount int64) {
	a.commits.Add(commitCount)
	a.rowsWritten.Add(rowCount)
	a.markUsed()
}

func (a *Account) markUsed() {
	if a.firstUse.Load() == 0 && a.firstUse.CompareAndSwap(0, int64(a.meter.Clock.Now())) {
		a.MarkChanged()
		a.meter.scheduleCheckpoint(0)
	}
}

// MarkChanged makes a checkpoint measure the tenant's sizes, within maxSizeDelay.
func (a *Account) MarkChanged() {
	if a.firstChange.Load() == 0 && a.firstChange.CompareAndSwap(0, int64(a.meter.Clock.Now())) {
		a.meter.enqueueAccount(a)
		a.meter.scheduleCheckpoint(maxSizeDelay)
	}
}

// takeEntry resets the counts. It returns false if there is nothing to report.
func (a *Account) takeEntry(ctx context.Context, notBefore, notAfter chain.Time) (_ entry, hasNews bool) {
	firstChange := a.firstChange.Swap(0) // A use that follows the next line then finds the account outside the queue.
	time := min(max(chain.Time(cmp.Or(a.firstUse.Swap(0), firstChange)), notBefore), notAfter)
	m := a.subject.GetManifest()
	if m == nil {
		return entry{}, false
	}
	taken := entry{
		ID: m.Tenant, Name: m.Name, Account: m.GetCreator().Share.Name, Time: time, Epoch: m.Owner.Epoch,
		Requests: a.requests.Swap(0), Commits: a.commits.Swap(0), RowsWritten: a.rowsWritten.Swap(0),
	}
	hasNews = taken.getCounts() != adminapi.UsageCounts{}
	sizes, err := a.subject.MeasureSizes(ctx)
	if err != nil {
		if !failure.IsDamage(err) && failure.CodeOf(err) != failure.NotOwner {
			a.MarkChanged()
		}
		return taken, hasNews
	}
	today := truncateTime(time, sizeInterval)
	hasNews = hasNews || sizes != a.reportedSizes || today != a.reportedDay
	taken.Sizes, a.reportedSizes, a.reportedDay = &sizes, sizes, today
	return taken, hasNews
}
