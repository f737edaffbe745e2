package commitlog

import (
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxChangesSize bounds the encoding of Changes in bytes, so that a record fits a frame of the node log.
const MaxChangesSize = 64 << 10

// The flags of encoded Changes.
const (
	schemaChangedFlag = 1 << iota
	rowCountsFlag
	restoreFlag
	// listsRewritesFlag alone means that there are none, so that most commits need no byte for them.
	listsRewritesFlag
	hasRewritesFlag

	ordinaryFlags = schemaChangedFlag | rowCountsFlag | listsRewritesFlag | hasRewritesFlag
)

// restorePrefix starts what replaces the encoded Changes of an in-place restore, of which DecodeChanges knows nothing.
const restorePrefix = string(rune(restoreFlag))

// EncodeRestore describes an in-place restore that keeps the tenant's own history through parentTxid.
func EncodeRestore(parentTxid chain.Txid) string {
	return string(chain.AppendUvarints([]byte(restorePrefix), uint64(parentTxid)))
}

// EncodeReset describes an in-place restore of a fork that keeps none of its own txids after originTxid,
// and gives it the state of sourceTxid of its source. It needs format 6.
func EncodeReset(originTxid, sourceTxid chain.Txid) string {
	return string(chain.AppendUvarints([]byte(restorePrefix), uint64(originTxid), uint64(sourceTxid)))
}

// DecodeReset reverses EncodeReset.
func DecodeReset(encoded string) (originTxid, sourceTxid chain.Txid, isDecoded bool) {
	if !IsRestore(encoded) {
		return 0, 0, false
	}
	decoder := chain.NewDecoder([]byte(encoded[len(restorePrefix):]))
	originTxid, sourceTxid = chain.Txid(decoder.ReadUvarint()), chain.Txid(decoder.ReadUvarint())
	return originTxid, sourceTxid, decoder.IsComplete()
}

// IsRestore reports whether encoded describes an in-place restore, with or without its parent txid.
func IsRestore(encoded string) bool { return strings.HasPrefix(encoded, restorePrefix) }

// DecodeRestore reverses EncodeRestore.
func DecodeRestore(encoded string) (parentTxid chain.Txid, isDecoded bool) {
	if !IsRestore(encoded) {
		return 0, false
	}
	decoder := chain.NewDecoder([]byte(encoded[len(restorePrefix):]))
	parentTxid = chain.Txid(decoder.ReadUvarint())
	return parentTxid, decoder.IsComplete()
}

// IsOrdinaryCommit reports whether encoded has the flags of Changes, which an in-place restore never has.
func IsOrdinaryCommit(encoded string) bool {
	return encoded != "" && encoded[0]&^ordinaryFlags == 0
}

// RowCounts is the number of row operations of each kind.
type RowCounts struct{ Inserted, Updated, Deleted uint64 }

// Add adds other to c.
func (c *RowCounts) Add(other RowCounts) {
	c.Inserted, c.Updated, c.Deleted = c.Inserted+other.Inserted, c.Updated+other.Updated, c.Deleted+other.Deleted
}

// GetTotal returns the sum of the three counts.
func (c RowCounts) GetTotal() uint64 { return c.Inserted + c.Updated + c.Deleted }

// Table is what a commit did to the tables that had one name.
type Table struct {
	Name string
	RowCounts
	// IsSchemaChanged is set if the table, or one of its indexes or triggers, was created, altered or dropped.
	IsSchemaChanged bool
}

// Changes is the decoded form of chain.Summary.Changes.
type Changes struct {
	IsSchemaChanged bool
	// HasRowCounts is set if Tables is complete. Otherwise it is empty.
	HasRowCounts bool
	Tables       []Table
	// ListsRewrites is set if Rewrites has every table with such rows. Otherwise it is empty. It needs HasRowCounts.
	ListsRewrites bool
	Rewrites      []Rewrites
}

// Encode returns c for chain.Summary.Changes. It leaves the rewrites out, and then the row counts, if they exceed MaxChangesSize.
func (c Changes) Encode() string {
	var memory [256]byte
	encoded := append(memory[:0], encodeFlag(c.IsSchemaChanged, schemaChangedFlag))
	if !c.HasRowCounts {
		return string(encoded)
	}
	hasRewrites := c.ListsRewrites && len(c.Rewrites) > 0
	if hasRewrites {
		encoded = appendRewrites(encoded, c.Rewrites)
	}
	for _, table := range c.Tables {
		encoded = chain.AppendUvarints(chain.AppendString(encoded, table.Name),
			table.Inserted<<1|uint64(encodeFlag(table.IsSchemaChanged, 1)), table.Updated, table.Deleted)
	}
	if len(encoded) > MaxChangesSize && hasRewrites {
		c.ListsRewrites = false
		return c.Encode()
	} else if len(encoded) > MaxChangesSize {
		return string(encoded[:1])
	}
	encoded[0] |= rowCountsFlag | encodeFlag(c.ListsRewrites, listsRewritesFlag) | encodeFlag(hasRewrites, hasRewritesFlag)
	return string(encoded)
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// DecodeChanges reverses Encode. isKnown is false if encoded is empty or has another encoding.
func DecodeChanges(encoded string) (changes Changes, isKnown bool) {
	decoder := chain.NewDecoder([]byte(encoded))
	flags := decoder.ReadUvarint()
	changes.IsSchemaChanged, changes.HasRowCounts = flags&schemaChangedFlag != 0, flags&rowCountsFlag != 0
	if changes.ListsRewrites = flags&listsRewritesFlag != 0; flags&hasRewritesFlag != 0 {
		changes.Rewrites = readRewrites(decoder)
	}
	for changes.HasRowCounts && decoder.Len() > 0 {
		name, insertedAndFlag := decoder.ReadString(), decoder.ReadUvarint()
		changes.Tables = append(changes.Tables, Table{
			Name: name, IsSchemaChanged: insertedAndFlag&1 != 0,
			RowCounts: RowCounts{Inserted: insertedAndFlag >> 1, Updated: decoder.ReadUvarint(), Deleted: decoder.ReadUvarint()},
		})
	}
	if !decoder.IsComplete() || flags&^ordinaryFlags != 0 {
		return Changes{}, false
	}
	return changes, true
}

// countRows returns the row total of each folded table name, and that of all tables.
func (c Changes) countRows() (byName map[string]uint64, total uint64) {
	byName = make(map[string]uint64, len(c.Tables))
	for _, table := range c.Tables {
		byName[chain.FoldName(table.Name)] += table.GetTotal()
		total += table.GetTotal()
	}
	return byName, total
}
