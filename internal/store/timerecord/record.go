// Package timerecord stores which of a tenant's commit times are uncertain.
// Only a tenant that committed during a clock fault has a record.
package timerecord

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// maxRangeCount bounds the size of a record. Beyond it the oldest ranges are merged.
const maxRangeCount = 1024

var recordFormat = chain.Format{Name: "time record", Magic: "BBTR", Version: 1}

// GetKey returns the key of the register of tenant. It is outside the tenant's
// prefix, where an owner deletes what the manifest does not reference.
func GetKey(tenant chain.TenantID) string { return "time-records/" + tenant.String() }

// ReadRanges returns the uncertain ranges of tenant, in ascending order of First.
func ReadRanges(ctx context.Context, store objectstore.Store, tenant chain.TenantID) ([]clock.UncertainRange, error) {
	value, err := register.Read(ctx, store, GetKey(tenant))
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return decodeRecord(tenant, value.Data)
}

// AddRanges adds ranges to the record of tenant. Any node may call it, also one that no longer owns the tenant.
func AddRanges(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ranges []clock.UncertainRange) error {
	for {
		var stored []clock.UncertainRange
		previous, err := register.Heal(ctx, store, GetKey(tenant))
		if err == nil {
			stored, err = decodeRecord(tenant, previous.Data)
		}
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		body, err := json.Marshal(mergeRanges(stored, ranges))
		if err != nil {
			return err
		}
		data := chain.AppendChecksum(append(recordFormat.EncodeHeader(), body...))
		if _, err = register.Swap(ctx, store, GetKey(tenant), previous, data); !errors.Is(err, register.ErrConflict) {
			return err
		}
	}
}

func decodeRecord(tenant chain.TenantID, data []byte) ([]clock.UncertainRange, error) {
	ranges, err := DecodeRanges(data)
	if err != nil {
		return nil, failure.NewCorrupt(register.CopyKeys(GetKey(tenant))[0], err)
	}
	return ranges, nil
}

// DecodeRanges parses the data of a record.
func DecodeRanges(data []byte) (ranges []clock.UncertainRange, _ error) {
	body, err := recordFormat.DecodeEnvelope(data)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&ranges); err != nil {
		return nil, fmt.Errorf("%s is intact but does not parse: %w: %w", recordFormat.Name, err, chain.ErrUnsupportedVersion)
	}
	return ranges, nil
}

// mergeRanges adds added to stored, in place of their provisional versions.
func mergeRanges(stored, added []clock.UncertainRange) []clock.UncertainRange {
	for _, next := range added {
		if isCovered(stored, next) {
			continue
		}
		stored = append(slices.DeleteFunc(stored, func(old clock.UncertainRange) bool {
			return next.Covers(old) || (old.IsProvisional() && old.First == next.First && old.HasSameDirection(next))
		}), next)
	}
	slices.SortStableFunc(stored, func(a, b clock.UncertainRange) int { return cmp.Compare(a.First, b.First) })
	for len(stored) > maxRangeCount {
		stored = mergeOldest(stored)
	}
	return stored
}

// mergeOldest replaces two of the three oldest ranges, which have the same direction, by one that covers both.
func mergeOldest(ranges []clock.UncertainRange) []clock.UncertainRange {
	removedIndex := 2
	if ranges[0].HasSameDirection(ranges[1]) {
		removedIndex = 1
	}
	removed := ranges[removedIndex]
	kept := &ranges[slices.IndexFunc(ranges, removed.HasSameDirection)]
	kept.Last = max(kept.Last, removed.Last)
	kept.Until = max(cmp.Or(kept.Until, math.MaxInt64), cmp.Or(removed.Until, math.MaxInt64))
	if removed.Offset.Abs() > kept.Offset.Abs() {
		kept.Offset = removed.Offset
	}
	return slices.Delete(ranges, removedIndex, removedIndex+1)
}

func isCovered(ranges []clock.UncertainRange, candidate clock.UncertainRange) bool {
	return slices.ContainsFunc(ranges, func(other clock.UncertainRange) bool { return other.Covers(candidate) })
}
