package pack

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

// minRangeSize is one byte for each field of a clock.UncertainRange.
const minRangeSize = 5

// Times states which commit times of a stream are uncertain. Packs and indexes before format 5 have none, and
// their ranges are in time records. A Times is never modified, and the methods accept nil as an empty one.
type Times struct {
	// Tenants has the ranges that a tenant's manifest may lack, also if the tenant has left the stream.
	Tenants TenantRanges `json:"tenants,omitempty"`
	// Writer has the ranges in which the writer's clock may be ahead, and which reach beyond a closed time.
	// They concern the commits that are not published yet. One with a positive offset instead bounds
	// the lag of the published commits after UncheckedAfter.
	Writer []clock.UncertainRange `json:"writer,omitempty"`
	// UncheckedAfter is zero if the store's clock has shown or ruled out a pause of the writer before each
	// published commit. Otherwise it has done so for the commits through this time.
	UncheckedAfter chain.Time `json:"unchecked_after,omitzero"`
}

// TenantRanges has a non-empty list of ranges for each of its tenants.
type TenantRanges map[chain.TenantID][]clock.UncertainRange

// Merge returns the ranges of r and later, and modifies neither.
func (r TenantRanges) Merge(later TenantRanges) TenantRanges {
	if len(later) == 0 {
		return r
	}
	merged := TenantRanges{}
	maps.Copy(merged, r)
	for id, ranges := range later {
		merged[id] = clock.MergeRanges(r[id], ranges)
	}
	return merged
}

// OmitCovered returns r without the ranges that stored covers, and modifies neither.
func (r TenantRanges) OmitCovered(stored TenantRanges) TenantRanges {
	remaining := TenantRanges{}
	for id, ranges := range r {
		if ranges = clock.OmitCovered(ranges, stored[id]); len(ranges) > 0 {
			remaining[id] = ranges
		}
	}
	return remaining
}

// GetTenants returns t.Tenants.
func (t *Times) GetTenants() TenantRanges {
	if t == nil {
		return nil
	}
	return t.Tenants
}

// GetCheckedTime returns the commit time through which the store's clock has checked
// the writer's, according to a pack or index with closedTime. It is zero for nil.
func (t *Times) GetCheckedTime(closedTime chain.Time) chain.Time {
	if t == nil {
		return 0
	}
	return cmp.Or(t.UncheckedAfter, closedTime)
}

// IsUnchecked reports whether the store's clock has neither shown nor ruled out a pause before a published commit at commitTime.
func (t *Times) IsUnchecked(commitTime chain.Time) bool {
	return t != nil && t.UncheckedAfter != 0 && commitTime > t.UncheckedAfter
}

// WithTenants returns a copy of t with other Tenants.
func (t *Times) WithTenants(tenants TenantRanges) *Times {
	var changed Times
	if t != nil {
		changed = *t
	}
	changed.Tenants = tenants
	return &changed
}

// BoundsUncheckedLag reports whether writerRange, an element of Times.Writer, concerns the commits after UncheckedAfter.
func BoundsUncheckedLag(writerRange clock.UncertainRange) bool { return writerRange.Offset > 0 }

// StatesUncheckedLag reports whether t has a range for the commits after UncheckedAfter.
func (t *Times) StatesUncheckedLag() bool {
	return t != nil && slices.ContainsFunc(t.Writer, BoundsUncheckedLag)
}

// applyPack returns t after a pack that has next.
func (t *Times) applyPack(next *Times) *Times {
	if next == nil {
		return t
	}
	return next.WithTenants(t.GetTenants().Merge(next.Tenants))
}

func appendTimes(buffer []byte, times *Times) []byte {
	buffer = appendList(buffer, SortTenants(times.Tenants), func(buffer []byte, id chain.TenantID) []byte {
		return appendList(append(buffer, id[:]...), times.Tenants[id], appendRange)
	})
	return binary.AppendUvarint(appendList(buffer, times.Writer, appendRange), uint64(times.UncheckedAfter))
}

func readTimes(decoder *chain.Decoder) *Times {
	return &Times{
		Tenants:        readMap(decoder, tenantIDSize, (*chain.Decoder).ReadTenantID, readRanges),
		Writer:         readRanges(decoder),
		UncheckedAfter: decoder.ReadTime(),
	}
}

func appendRange(buffer []byte, r clock.UncertainRange) []byte {
	return chain.AppendUvarints(buffer, uint64(r.First), uint64(r.Last), uint64(r.Offset), uint64(r.Until), uint64(r.Since))
}

func readRanges(decoder *chain.Decoder) []clock.UncertainRange {
	return readList(decoder, minRangeSize, func(decoder *chain.Decoder) clock.UncertainRange {
		return clock.UncertainRange{
			First: decoder.ReadTime(), Last: decoder.ReadTime(), Offset: time.Duration(decoder.ReadTime()),
			Until: decoder.ReadTime(), Since: decoder.ReadTime(),
		}
	})
}
