package auditstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// maxObjectsPerPage and maxPageBytes end a page early.
	maxObjectsPerPage = 2048
	maxPageBytes      = 8 << 20
	// A page reads objects in rounds. Their size doubles, because the first often fills a page.
	maxRoundSize = 64
	// readConcurrency bounds the decoded objects in memory.
	readConcurrency = 8
	// smallObjectBytes is the size of the records up to which an object is read at once, without its index first.
	smallObjectBytes = 64 << 10
	maxListingCount  = 4
)

// pageReader collects the first records of a query that follow a position.
type pageReader struct {
	store   Store
	query   adminapi.AuditQuery
	after   position
	endTime chain.Time
	limit   int
	// largeReads has an element for each large object that is being read.
	largeReads chan struct{}

	mutex sync.Mutex
	// entries has the first records so far. If hasMore, further ones follow them.
	entries          []entry
	hasMore          bool
	damagedKeys      []string
	hasMissingObject bool
	// missingKeys has the objects that a read has found missing, in this listing or an earlier one.
	missingKeys map[string]bool
	// removedKeys has those that were missing before the read of an inventory that accounts for their removal.
	// That inventory has the result of any merge of theirs.
	removedKeys map[string]bool
}

// ReadPage returns up to limit records of query that follow cursor, which is empty for the first page.
// It reads only objects of the period, and of a large one only the index unless that has the tenant and the holder.
func ReadPage(ctx context.Context, store Store, query adminapi.AuditQuery, cursor string, limit int) (adminapi.AuditPage, error) {
	after, endTime := position{time: convertTime(query.FromTime, 0)}, convertTime(query.ToTime, math.MaxInt64)
	if query.FromTime != nil && query.ToTime != nil && query.FromTime.After(*query.ToTime) {
		return adminapi.AuditPage{}, failure.Errorf(failure.InvalidRequest, "from_time is %s, expected at most to_time %s",
			query.FromTime.Format(time.RFC3339Nano), query.ToTime.Format(time.RFC3339Nano))
	}
	if cursor != "" {
		timeText, id, found := strings.Cut(cursor, "_")
		nanoseconds, err := strconv.ParseUint(timeText, 10, 63)
		if err != nil || !found {
			return adminapi.AuditPage{}, failure.Errorf(failure.InvalidRequest, "cursor is %.100q, expected the next_cursor of a page", cursor)
		}
		if chain.Time(nanoseconds) >= after.time {
			after = position{chain.Time(nanoseconds), id}
		}
	}
	missingKeys := map[string]bool{}
	for listingCount := 1; ; listingCount++ {
		reader := pageReader{
			store: store, query: query, after: after, endTime: endTime, limit: limit,
			largeReads: make(chan struct{}, readConcurrency), missingKeys: missingKeys,
		}
		page, err := reader.readPage(ctx)
		// A merge has moved the records of a missing object.
		if err != nil || !reader.hasMissingObject || listingCount == maxListingCount {
			return page, err
		}
	}
}

// convertTime clamps instant to the range of the keys.
func convertTime(instant *time.Time, absent chain.Time) chain.Time {
	switch {
	case instant == nil:
		return absent
	case instant.Before(time.Unix(0, 0)):
		return 0
	case instant.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	}
	return chain.TimeOf(*instant)
}

func (p position) formatCursor() string { return fmt.Sprintf("%d_%s", int64(p.time), p.id) }

func (r *pageReader) listCandidates(ctx context.Context) ([]object, error) {
	// The inventory is first, so that the listing has the result of any merge that removes one of its objects.
	stored, _, err := decodeInventory(register.Read(ctx, r.store, r.store.getInventoryKey()))
	if err != nil {
		return nil, err
	}
	candidates := r.store.parseKeys(stored.Keys)
	isKnown := indexKeys(candidates)
	r.removedKeys = map[string]bool{}
	for _, missing := range r.store.parseKeys(slices.Collect(maps.Keys(r.missingKeys))) {
		r.removedKeys[missing.key] = !isKnown[missing.key] && missing.lastTime <= stored.RemovedThrough[missing.level]
	}
	for level := range levelCount {
		prefix := r.store.Kind.FormatKey(level)
		listed, err := listObjects(ctx, r.store, prefix, fmt.Sprintf("%s%019d", prefix, int64(r.after.time)))
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, slices.DeleteFunc(listed, func(o object) bool { return isKnown[o.key] })...)
	}
	candidates = slices.DeleteFunc(candidates, func(o object) bool { return o.lastTime < r.after.time || o.firstTime > r.endTime })
	slices.SortFunc(candidates, func(a, b object) int { return cmp.Compare(a.firstTime, b.firstTime) })
	return candidates, nil
}

func (r *pageReader) readPage(ctx context.Context) (page adminapi.AuditPage, _ error) {
	pending, err := r.listCandidates(ctx)
	if err != nil {
		return page, err
	}
	for readCount, roundSize := 0, 4; len(pending) > 0; roundSize = min(2*roundSize, maxRoundSize) {
		nextTime := pending[0].firstTime
		if r.hasMore && nextTime > r.entries[len(r.entries)-1].getPosition().time {
			break
		}
		if readCount >= maxObjectsPerPage && nextTime > r.after.time {
			// Only the records before nextTime are complete.
			r.entries = slices.DeleteFunc(r.entries, func(e entry) bool { return e.getPosition().time >= nextTime })
			r.hasMore, page.NextCursor = false, position{time: nextTime}.formatCursor()
			break
		}
		round := pending[:min(roundSize, len(pending))]
		if err := parallel.ForEach(ctx, round, len(round), r.collectRecords); err != nil {
			return page, err
		}
		pending, readCount = pending[len(round):], readCount+len(round)
	}
	if r.hasMore {
		page.NextCursor = r.entries[len(r.entries)-1].getPosition().formatCursor()
	}
	for _, next := range r.entries {
		page.Records = append(page.Records, next.record)
	}
	page.DamagedObjects = slices.Sorted(slices.Values(r.damagedKeys))
	return page, nil
}

func (r *pageReader) collectRecords(ctx context.Context, candidate object) error {
	entries, err := r.readMatches(ctx, candidate)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure.IsDamage(err) {
		r.recordDamage(candidate, err)
		return nil
	}
	if r.hasMore {
		// Records after the last one have been dropped, so no later one may follow it.
		last := r.entries[len(r.entries)-1].getPosition()
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.getPosition().compare(last) > 0 })
	}
	r.entries = sortEntries(append(r.entries, entries...))
	byteCount := 0
	for index, next := range r.entries {
		if index == r.limit || byteCount > maxPageBytes {
			r.entries, r.hasMore = slices.Delete(r.entries, index, len(r.entries)), true
			break
		}
		byteCount += len(next.line)
	}
	return err
}

// recordDamage adds candidate to damagedKeys, unless a stale listing has named it after its removal. The caller holds mutex.
func (r *pageReader) recordDamage(candidate object, err error) {
	if failure.CodeOf(err) == failure.ObjectMissing {
		if r.removedKeys[candidate.key] {
			return
		}
		r.hasMissingObject, r.missingKeys[candidate.key] = true, true
	}
	r.damagedKeys = append(r.damagedKeys, r.store.BucketKey(candidate.key))
}

// readMatches returns the first matching records of candidate, one more than a page has.
func (r *pageReader) readMatches(ctx context.Context, candidate object) (matches []entry, _ error) {
	terms := slices.DeleteFunc([]string{r.query.Tenant, r.query.Holder}, func(term string) bool { return term == "" })
	if candidate.recordBytes > smallObjectBytes {
		if mayMatch, err := r.hasTerms(ctx, candidate, terms); err != nil || !mayMatch {
			return nil, err
		}
		r.largeReads <- struct{}{}
		defer func() { <-r.largeReads }()
	}
	content, _, err := readObject(ctx, r.store, candidate.key)
	if err != nil {
		return nil, err
	}
	lines := content.Records
	for _, term := range terms {
		quoted, _ := json.Marshal(term) // A string always encodes.
		lines = slices.DeleteFunc(lines, func(line json.RawMessage) bool { return !bytes.Contains(line, quoted) })
	}
	start := sort.Search(len(lines), func(index int) bool {
		decoded, err := decodeEntry(lines[index])
		return err != nil || decoded.getPosition().compare(r.after) > 0
	})
	for _, line := range lines[start:] {
		decoded, err := decodeEntry(bytes.Clone(line))
		if err != nil {
			return nil, failure.NewCorrupt(candidate.key, err)
		}
		if len(matches) > r.limit || decoded.getPosition().time > r.endTime {
			break
		}
		if r.isMatch(decoded.record) {
			matches = append(matches, decoded)
		}
	}
	return matches, nil
}

func (r *pageReader) isMatch(record adminapi.AuditRecord) bool {
	return (r.query.Tenant == "" || record.Tenant == r.query.Tenant) &&
		(r.query.Holder == "" || record.Holder == r.query.Holder || record.Actor == r.query.Holder)
}

// hasTerms reports whether the index of candidate has each of terms.
func (r *pageReader) hasTerms(ctx context.Context, candidate object, terms []string) (bool, error) {
	if len(terms) == 0 {
		return true, nil
	}
	var index []byte
	err := objectstore.ReadRangeVerified(ctx, r.store, candidate.key, 0, make([]byte, candidate.indexBytes), func(data []byte) (err error) {
		index, err = objectFormat.DecodeEnvelope(data)
		return err
	})
	return err == nil && !slices.ContainsFunc(terms, func(term string) bool { return !hasTerm(index, term) }), err
}
