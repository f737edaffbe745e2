package auditstore

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// maxComparedBytes bounds the records of From that a Repair holds at a time.
const maxComparedBytes = 16 * maxRecordBytes

// Repair copies the damaged and lost objects of Store back from From. It deletes nothing,
// and readers drop duplicates, so it is safe beside uploads and merges.
type Repair struct {
	Store, From Store
	// IsSameLog is false if From may have the records of another cluster. Only objects that Store names are then replaced.
	IsSameLog bool
	IsDryRun  bool

	mutex  sync.Mutex
	report RepairReport
}

// RepairReport is the result of a Repair.
type RepairReport struct {
	CheckedObjectCount, CheckedBytes int64
	CopiedObjectCount, CopiedBytes   int64
	// Findings is sorted by key.
	Findings []Finding
}

// Finding is a corrupt object, or a missing one that is in the inventory or has a record which no other object has.
type Finding struct {
	Key  string
	Code failure.Code
	// IsRepaired is false if From has no intact copy either. A dry run has not written it.
	IsRepaired bool
}

// Run reads every object of Store. It copies none that has expired before now.
func (r *Repair) Run(ctx context.Context, now time.Time) (RepairReport, error) {
	// An object that is uploaded between the two listings is then no candidate.
	candidates, err := listObjects(ctx, r.From, r.From.Kind.FormatKey(), "")
	if err != nil {
		return r.report, err
	}
	present, err := listObjects(ctx, r.Store, r.Store.Kind.FormatKey(), "")
	if err != nil {
		return r.report, err
	}
	expected, err := readInventory(ctx, r.Store)
	if isListed := indexKeys(present); err == nil {
		present = append(present, slices.DeleteFunc(expected, func(o object) bool { return isListed[o.key] })...)
		err = parallel.ForEach(ctx, present, readConcurrency, r.replaceIfDamaged)
	}
	isPresent := indexKeys(present)
	candidates = slices.DeleteFunc(candidates, func(o object) bool { return isPresent[o.key] || !r.IsSameLog })
	for len(candidates) > 0 && err == nil {
		count, byteCount := 0, 0
		for ; count < len(candidates) && byteCount < maxComparedBytes; count++ {
			byteCount += candidates[count].recordBytes
		}
		err = r.restoreLostObjects(ctx, candidates[:count], now)
		candidates = candidates[count:]
	}
	slices.SortFunc(r.report.Findings, func(a, b Finding) int { return strings.Compare(a.Key, b.Key) })
	return r.report, err
}

func (r *Repair) replaceIfDamaged(ctx context.Context, listed object) error {
	_, data, err := readObject(ctx, r.Store, listed.key)
	r.mutex.Lock()
	r.report.CheckedObjectCount++
	r.report.CheckedBytes += int64(len(data))
	r.mutex.Unlock()
	switch {
	case failure.CodeOf(err) == failure.ObjectMissing:
		if expected, err := readInventory(ctx, r.Store); err != nil || !slices.Contains(expected, listed) {
			return err // A merge or the expiry has deleted it since the listing.
		}
	case !failure.IsDamage(err):
		return err
	}
	finding := Finding{Key: listed.key, Code: failure.CodeOf(err)}
	if _, data, err = readObject(ctx, r.From, listed.key); err != nil && !failure.IsDamage(err) {
		return err
	}
	finding.IsRepaired = err == nil
	return r.applyFinding(ctx, finding, data)
}

// restoreLostObjects compares records and not keys, since merges may have replaced a candidate any number of times.
func (r *Repair) restoreLostObjects(ctx context.Context, candidates []object, now time.Time) error {
	var dataByKey sync.Map
	var mutex sync.Mutex
	// lostKeys has a candidate for each record that Store has not shown yet.
	lostKeys := map[position]string{}
	err := parallel.ForEach(ctx, candidates, readConcurrency, func(ctx context.Context, candidate object) error {
		content, data, err := readObject(ctx, r.From, candidate.key)
		if failure.IsDamage(err) || err == nil && content.KeepUntil.Before(now) {
			return nil
		}
		dataByKey.Store(candidate.key, data)
		for index := 0; err == nil && index < len(content.Records); index++ {
			var decoded entry
			decoded, err = decodeEntry(content.Records[index])
			mutex.Lock()
			lostKeys[decoded.getPosition()] = max(lostKeys[decoded.getPosition()], candidate.key)
			mutex.Unlock()
		}
		return err
	})
	if err != nil || len(lostKeys) == 0 {
		return err
	}
	firstTime, lastTime := candidates[0].firstTime, candidates[0].lastTime
	for _, candidate := range candidates {
		firstTime, lastTime = min(firstTime, candidate.firstTime), max(lastTime, candidate.lastTime)
	}
	period := adminapi.AuditQuery{FromTime: new(firstTime.AsTime()), ToTime: new(lastTime.AsTime())}
	_, err = VisitRecords(ctx, r.Store, period, func(record adminapi.AuditRecord) error {
		mutex.Lock()
		defer mutex.Unlock()
		delete(lostKeys, position{chain.TimeOf(record.Time), record.ID})
		return nil
	})
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, slices.Compact(slices.Sorted(maps.Values(lostKeys))), readConcurrency, func(ctx context.Context, key string) error {
		data, _ := dataByKey.Load(key)
		return r.applyFinding(ctx, Finding{Key: key, Code: failure.ObjectMissing, IsRepaired: true}, data.([]byte))
	})
}

// applyFinding reports finding, and writes data, the intact copy, if there is one.
func (r *Repair) applyFinding(ctx context.Context, finding Finding, data []byte) error {
	isCopied := finding.IsRepaired && !r.IsDryRun
	if isCopied {
		if _, err := r.Store.Put(ctx, finding.Key, data, objectstore.PutOptions{}); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.Findings = append(r.report.Findings, finding); isCopied {
		r.report.CopiedObjectCount++
		r.report.CopiedBytes += int64(len(data))
	}
	return nil
}
