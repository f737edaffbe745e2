package commitlog

import "bilberry.dev/bilberry/internal/base/chain"

// Filter selects commits. Its conditions must all hold, and one that a commit's
// summary cannot decide does. The zero value selects every commit.
type Filter struct {
	// Table, if not empty, must be among the commit's tables.
	Table string
	// IsSchemaChanged, if not nil, must equal the commit's flag.
	IsSchemaChanged *bool
	// MinRows is the lowest row total of Table or, without one, of all tables.
	MinRows uint64
	// SkipsUncounted drops the commits without row counts.
	SkipsUncounted bool
}

// Matches reports whether f selects the commit with the encoded Changes.
func (f Filter) Matches(encoded string) bool {
	changes, isKnown := DecodeChanges(encoded)
	if isKnown && f.IsSchemaChanged != nil && *f.IsSchemaChanged != changes.IsSchemaChanged {
		return false
	}
	if !changes.HasRowCounts {
		return !f.SkipsUncounted
	}
	byName, total := changes.countRows()
	if f.Table == "" {
		return total >= f.MinRows
	}
	rowCount, isChanged := byName[chain.FoldName(f.Table)]
	return isChanged && rowCount >= f.MinRows
}

// MayMatch reports false only if f selects none of the commits of bounds.
func (f Filter) MayMatch(bounds Bounds) bool {
	var maxima BoundsBuilder
	maxima.AddBounds(bounds)
	if maxima.kinds&kindUnknown != 0 && !f.SkipsUncounted {
		return true
	}
	if f.IsSchemaChanged != nil && maxima.kinds&classifyChanges(Changes{IsSchemaChanged: *f.IsSchemaChanged, HasRowCounts: true}, true) == 0 {
		return false
	}
	if maxima.kinds&kindUncounted != 0 && !f.SkipsUncounted {
		return true
	}
	if f.Table == "" {
		return maxima.rowLimit > f.MinRows
	}
	return max(maxima.tableRowLimits[hashName(chain.FoldName(f.Table))], maxima.otherTableRowLimit) > f.MinRows
}
