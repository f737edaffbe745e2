package commitlog

import (
	"encoding/base64"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// The numbers of tables that Bounds tell apart.
const (
	// BlockTableLimit applies to an entry of a layer's index.
	BlockTableLimit = 512
	// ReferenceTableLimit applies to a manifest, which is rewritten often.
	ReferenceTableLimit = 64
)

// The kinds of commit that Bounds may cover.
const (
	kindUnknown = 1 << iota
	kindUncounted
	kindSchemaChanged
	kindSchemaUnchanged
)

// Bounds is the encoded maxima of consecutive commits. It is empty if nothing is known of any of them.
// Readers derive it again from a block and compare, so its derivation is part of the format.
type Bounds string

// MarshalText implements encoding.TextMarshaler.
func (b Bounds) MarshalText() ([]byte, error) {
	return base64.RawStdEncoding.AppendEncode(nil, []byte(b)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bounds) UnmarshalText(text []byte) error {
	decoded, err := base64.RawStdEncoding.AppendDecode(nil, text)
	*b = Bounds(decoded)
	return err
}

// BoundsBuilder collects Bounds. The zero value covers no commit.
type BoundsBuilder struct {
	kinds uint64
	// A row limit is the highest row total of one commit, plus 1. It is 0 for tables that no commit names.
	rowLimit, otherTableRowLimit uint64
	tableRowLimits               map[uint16]uint64
	addedChanges                 map[string]struct{}
}

func hashName(foldedName string) uint16 { return uint16(xxh3.HashString(foldedName)) }

// AddChanges covers one commit.
func (b *BoundsBuilder) AddChanges(encoded string) {
	if encoded == "" {
		b.kinds |= kindUnknown
		return
	}
	if _, isAdded := b.addedChanges[encoded]; isAdded {
		return
	}
	if b.addedChanges == nil {
		b.addedChanges = map[string]struct{}{}
	}
	b.addedChanges[encoded] = struct{}{}
	changes, isKnown := DecodeChanges(encoded)
	b.kinds |= classifyChanges(changes, isKnown)
	if changes.HasRowCounts {
		byName, total := changes.countRows()
		b.rowLimit = max(b.rowLimit, total+1)
		for name, rowCount := range byName {
			b.raiseTableLimit(hashName(name), rowCount+1)
		}
	}
}

func classifyChanges(changes Changes, isKnown bool) (kinds uint64) {
	if !isKnown {
		return kindUnknown
	}
	if kinds = kindSchemaUnchanged; changes.IsSchemaChanged {
		kinds = kindSchemaChanged
	}
	if !changes.HasRowCounts {
		kinds |= kindUncounted
	}
	return kinds
}

func (b *BoundsBuilder) raiseTableLimit(hash uint16, rowLimit uint64) {
	if b.tableRowLimits == nil {
		b.tableRowLimits = map[uint16]uint64{}
	}
	b.tableRowLimits[hash] = max(b.tableRowLimits[hash], rowLimit)
}

// AddBounds covers the commits of bounds.
func (b *BoundsBuilder) AddBounds(bounds Bounds) {
	decoder := chain.NewDecoder([]byte(bounds))
	b.kinds |= decoder.ReadUvarint()
	b.rowLimit = max(b.rowLimit, decoder.ReadUvarint())
	b.otherTableRowLimit = max(b.otherTableRowLimit, decoder.ReadUvarint())
	for hash := uint16(0); decoder.Len() > 0; {
		hash += uint16(decoder.ReadUvarint())
		b.raiseTableLimit(hash, decoder.ReadUvarint())
	}
	if decoder.Err() != nil {
		b.kinds |= kindUnknown
	}
}

// Encode returns the bounds of what was added. The tables beyond tableLimit share one maximum.
func (b *BoundsBuilder) Encode(tableLimit int) Bounds {
	if b.kinds&^kindUnknown == 0 {
		return ""
	}
	hashes, otherTableRowLimit := slices.Sorted(maps.Keys(b.tableRowLimits)), b.otherTableRowLimit
	for _, hash := range hashes[min(len(hashes), tableLimit):] {
		otherTableRowLimit = max(otherTableRowLimit, b.tableRowLimits[hash])
	}
	encoded, previousHash := chain.AppendUvarints(nil, b.kinds, b.rowLimit, otherTableRowLimit), uint16(0)
	for _, hash := range hashes[:min(len(hashes), tableLimit)] {
		encoded, previousHash = chain.AppendUvarints(encoded, uint64(hash-previousHash), b.tableRowLimits[hash]), hash
	}
	return Bounds(encoded)
}
