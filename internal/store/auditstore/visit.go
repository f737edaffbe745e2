package auditstore

import (
	"context"
	"math"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
)

// VisitRecords calls visit once for each record of query, concurrently and in no order. Unlike a series of pages,
// it reads each object once. damagedKeys has the unreadable objects that may hold further records.
func VisitRecords(
	ctx context.Context, store Store, query adminapi.AuditQuery, visit func(adminapi.AuditRecord) error,
) (damagedKeys []string, _ error) {
	reader := pageReader{
		store: store, query: query, after: position{time: convertTime(query.FromTime, 0)}, endTime: convertTime(query.ToTime, math.MaxInt64),
		limit: math.MaxInt, largeReads: make(chan struct{}, readConcurrency), missingKeys: map[string]bool{},
	}
	var readKeys, visited sync.Map
	visitObject := func(ctx context.Context, candidate object) error {
		if _, isRead := readKeys.Load(candidate.key); isRead {
			return nil
		}
		entries, err := reader.readMatches(ctx, candidate)
		if failure.IsDamage(err) {
			reader.mutex.Lock()
			defer reader.mutex.Unlock()
			reader.recordDamage(candidate, err)
			return nil
		}
		readKeys.Store(candidate.key, nil)
		for _, next := range entries {
			if _, isDuplicate := visited.LoadOrStore(next.getPosition(), nil); !isDuplicate && err == nil {
				err = visit(next.record)
			}
		}
		return err
	}
	for listingCount := 1; ; listingCount++ {
		reader.damagedKeys, reader.hasMissingObject = nil, false
		candidates, err := reader.listCandidates(ctx)
		if err == nil {
			err = parallel.ForEach(ctx, candidates, 2*readConcurrency, visitObject)
		}
		// A merge has moved the records of a missing object.
		if err != nil || !reader.hasMissingObject || listingCount == maxListingCount {
			return slices.Sorted(slices.Values(reader.damagedKeys)), err
		}
	}
}
