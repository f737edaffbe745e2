package repair

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	streamsPrefix = "streams/"
	// minReportInterval keeps failing statements from making an ancestor verify its backup without a pause.
	minReportInterval = time.Minute
	// forkReportDelay lets a quick repair end first, so that the forks need not read their whole databases.
	forkReportDelay   = 2 * time.Second
	reportConcurrency = 16
)

// ReportSender reaches the owners of other tenants.
type ReportSender interface {
	// SendDamageReport returns once the owner of tenant has dismissed or stored the damage of the objects at keys.
	SendDamageReport(ctx context.Context, tenant chain.TenantID, keys []string) error
}

// Forwarder reports damage to the ancestors that own the objects, and to the forks that read them.
type Forwarder struct {
	Repairer *Repairer
	Sender   ReportSender

	mutex sync.Mutex
	// ancestorKeys maps each key to the time of its delivery, which is zero until then.
	ancestorKeys map[string]time.Time
	// forkDamage is nil unless the Tracker has confirmed keys, or their repair has left the forks without a path.
	forkDamage *forkDamage
}

type forkDamage struct {
	keys     []string
	affected []manifest.LostRange
	dueTime  chain.Time
	informed map[chain.TenantID]bool
	// isVerified is set once a verification has resolved keys.
	isVerified bool
}

// isAncestorRepairPending reports whether d has an object of an ancestor on which the repaired fork m still depends.
func (d *forkDamage) isAncestorRepairPending(m *manifest.Manifest) bool {
	return m.IsBaseUnderRepair() && slices.ContainsFunc(d.keys, func(key string) bool { return len(listOtherOwners(m, key)) > 0 })
}

// findObjectOwner returns the tenant under whose prefix key is.
func findObjectOwner(key string) (id chain.TenantID, ok bool) {
	parts := strings.SplitN(key, "/", 3)
	ok = len(parts) == 3 && id.UnmarshalText([]byte(parts[1])) == nil && strings.HasPrefix(key, id.KeyPrefix())
	return id, ok
}

// listOtherOwners returns the other tenants to which the object at key may belong. A pack's key does not name them.
func listOtherOwners(m *manifest.Manifest, key string) []chain.TenantID {
	if id, ok := findObjectOwner(key); ok && id != m.Tenant {
		return []chain.TenantID{id}
	}
	if strings.HasPrefix(key, streamsPrefix) && m.DependsOnSource() {
		return m.ListAncestors(m.Generations[0].Base.Txid)
	}
	return nil
}

// addAncestorKeys ignores the keys that listOtherOwners does not assign.
func (f *Forwarder) addAncestorKeys(keys ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.ancestorKeys, func(_ string, sentAt time.Time) bool {
		return !sentAt.IsZero() && time.Since(sentAt) > minReportInterval
	})
	for _, key := range keys {
		if _, isKnown := f.ancestorKeys[key]; !isKnown && len(listOtherOwners(f.Repairer.Committer.Manifest(), key)) > 0 {
			if f.ancestorKeys == nil {
				f.ancestorKeys = map[string]time.Time{}
			}
			f.ancestorKeys[key] = time.Time{}
		}
	}
}

func (f *Forwarder) setForkDamage(keys []string, affected []manifest.LostRange) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(keys) == 0 {
		// A repair marks no object of an ancestor, so no lost range notifies the forks before its snapshots are done.
		if f.forkDamage != nil && f.forkDamage.isAncestorRepairPending(f.Repairer.Committer.Manifest()) {
			f.forkDamage.isVerified = true
		} else {
			f.forkDamage = nil
		}
		return
	}
	if f.forkDamage == nil || f.forkDamage.isVerified {
		f.forkDamage = &forkDamage{dueTime: f.Repairer.Tenant.Clock.Now().Add(forkReportDelay), informed: map[chain.TenantID]bool{}}
	}
	f.forkDamage.keys, f.forkDamage.affected = slices.Clone(keys), slices.Clone(affected)
}

// resumeForkReports repeats the reports that an earlier owner or process may not have delivered during the repair of m.
func (f *Forwarder) resumeForkReports(m *manifest.Manifest) {
	if !m.IsBaseUnderRepair() {
		return
	}
	var affected []manifest.LostRange
	for _, pin := range m.ListForkPins() {
		if len(m.ListAncestors(pin.Txid)) > 0 {
			affected = append(affected, manifest.LostRange{Range: chain.Range{FromTxid: pin.Txid, ToTxid: pin.Txid}})
		}
	}
	if len(affected) > 0 {
		f.setForkDamage([]string{getSourceManifestKey(m)}, affected)
		f.setForkDamage(nil, nil) // The verification has already ended.
	}
}

// listUnsentKeys requires mutex.
func (f *Forwarder) listUnsentKeys() (keys []string) {
	for key, sentAt := range f.ancestorKeys {
		if sentAt.IsZero() {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// listUninformedForks requires mutex.
func (f *Forwarder) listUninformedForks(m *manifest.Manifest) (forks []chain.TenantID) {
	if f.forkDamage == nil || f.forkDamage.isVerified && !f.forkDamage.isAncestorRepairPending(m) {
		return nil
	}
	for _, pin := range m.ListForkPins() {
		containsPin := func(lost manifest.LostRange) bool { return lost.FromTxid <= pin.Txid && pin.Txid <= lost.ToTxid }
		if (pin.IsShared || pin.IsForkCreated) && !f.forkDamage.informed[pin.Fork] &&
			slices.ContainsFunc(f.forkDamage.affected, containsPin) {
			forks = append(forks, pin.Fork)
		}
	}
	return forks
}

// FindReportTime is the due time of SendReports.
func (f *Forwarder) FindReportTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case len(f.listUnsentKeys()) > 0:
		return scheduler.Immediately
	case len(f.listUninformedForks(m)) > 0:
		return f.forkDamage.dueTime
	}
	return scheduler.Never
}

// SendReports delivers what is due. It keeps a report that fails for the next call.
func (f *Forwarder) SendReports(ctx context.Context) error {
	m, keysByOwner := f.Repairer.Committer.Manifest(), map[chain.TenantID][]string{}
	var ancestors, forks errgroup.Group
	forks.SetLimit(reportConcurrency)

	f.mutex.Lock()
	unsentKeys, damage, forkIDs := f.listUnsentKeys(), f.forkDamage, f.listUninformedForks(m)
	var forkKeys []string
	if damage == nil || f.Repairer.Tenant.Clock.Now() < damage.dueTime {
		forkIDs = nil
	} else {
		forkKeys = damage.keys
	}
	f.mutex.Unlock()

	for _, key := range unsentKeys {
		for _, owner := range listOtherOwners(m, key) {
			keysByOwner[owner] = append(keysByOwner[owner], key)
		}
	}
	for owner, keys := range keysByOwner {
		ancestors.Go(func() error { return f.sendReport(ctx, owner, keys) })
	}
	for _, fork := range forkIDs {
		forks.Go(func() error {
			err := f.sendReport(ctx, fork, forkKeys)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			damage.informed[fork] = damage.informed[fork] || err == nil
			return err
		})
	}
	forkErr := forks.Wait()
	if err := ancestors.Wait(); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range unsentKeys {
		f.ancestorKeys[key] = time.Now()
	}
	return forkErr
}

// MustRepeatReport classifies the result of a damage report. A recipient whose manifest is damaged has no owner.
func MustRepeatReport(err error) bool {
	return err != nil && !failure.IsDamage(err) && failure.CodeOf(err) != failure.TenantNotFound
}

func (f *Forwarder) sendReport(ctx context.Context, tenant chain.TenantID, keys []string) error {
	if err := f.Sender.SendDamageReport(ctx, tenant, keys); MustRepeatReport(err) {
		return err
	}
	return nil
}
