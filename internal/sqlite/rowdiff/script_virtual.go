package rowdiff

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// A tenant and the sqlite3 shell refuse writes to shadow tables, so a script writes to their virtual table instead.

// parseModule returns nil unless o is a virtual table.
func (o Object) parseModule() *sqlscript.VirtualTable {
	if !o.IsVirtualTable() {
		return nil
	}
	return cmp.Or(sqlscript.ParseVirtualTable(o.SQL), &sqlscript.VirtualTable{})
}

// virtualTable is a virtual table of the second state.
type virtualTable struct {
	storage    sqlscript.Storage
	quotedName string
	// columns has the quoted names of the columns that are not hidden.
	columns []string
}

func (s *script) findShadowTable(virtualTableName, suffix string) *TablePair {
	name := chain.FoldName(virtualTableName + "_" + suffix)
	if index := slices.IndexFunc(s.diff.tables, func(pair *TablePair) bool { return pair.After != nil && chain.FoldName(pair.Name) == name }); index >= 0 {
		return s.diff.tables[index]
	}
	return nil
}

func (s *script) checkVirtualTables(ctx context.Context) error {
	for _, object := range slices.Concat(s.diff.states[fromSide].objects, s.diff.states[toSide].objects) {
		if module := object.parseModule(); module != nil && module.GetStorage() == sqlscript.UnknownStorage && s.isReplaced(object) {
			return newScriptError("virtual table %q has a module that a tenant lacks; select another table", object.Name)
		}
	}
	return s.checkRebuilds(ctx)
}

func (s *script) describeVirtualTable(ctx context.Context, name string) (*virtualTable, error) {
	if s.virtualTables[name] != nil {
		return s.virtualTables[name], nil
	}
	to := s.diff.states[toSide]
	table := &virtualTable{storage: Object{Type: "table", SQL: to.findDefinition(name)}.parseModule().GetStorage(), quotedName: QuoteIdentifier(name)}
	rows, err := to.queryRows(ctx, "PRAGMA main.table_info("+table.quotedName+")")
	for _, row := range rows {
		table.columns = append(table.columns, QuoteIdentifier(string(row[1].Bytes)))
	}
	s.virtualTables[name] = table
	return table, err
}

func (s *script) writeShadowChange(ctx context.Context, change *Change) error {
	shadow := change.Table.After
	table, err := s.describeVirtualTable(ctx, shadow.VirtualTable)
	if err != nil {
		return err
	}
	switch suffix := chain.FoldName(shadow.Name[len(shadow.VirtualTable)+1:]); {
	case suffix == "config":
		return s.writeSearchOption(table, change)
	case suffix == "content" && table.storage == sqlscript.StoredText && change.After != nil:
		s.writeStatement("REPLACE INTO ", table.quotedName, "(rowid, ", strings.Join(table.columns, ", "), ") VALUES ", s.formatRow(change.After))
	case suffix == "content" && table.storage == sqlscript.StoredText:
		s.writeStatement("DELETE FROM ", table.quotedName, " WHERE rowid = ", s.formatValue(change.Key[0]))
	case suffix == "rowid" && change.After == nil:
		s.writeStatement("DELETE FROM ", table.quotedName, " WHERE ", table.columns[0], " = ", s.formatValue(change.Key[0]))
	case suffix == "rowid":
		return s.writeRanges(ctx, table, change.Key)
	case suffix == "node" && change.After != nil:
		// Besides a rowid and a node, the table of rowids has the auxiliary columns.
		coordinateCount := len(table.columns) - 1 - (len(s.findShadowTable(shadow.VirtualTable, "rowid").After.Columns) - 2)
		return s.writeRanges(ctx, table, listNewNodeEntries(change, coordinateCount))
	}
	return nil
}

// writeRanges writes the rows of an R-Tree that have ids in the second state.
func (s *script) writeRanges(ctx context.Context, table *virtualTable, ids []engine.Value) error {
	return s.diff.states[toSide].withSession(ctx, func(query queryFunc) error {
		for _, id := range ids {
			rows, err := query("SELECT * FROM main."+table.quotedName+" WHERE "+table.columns[0]+" = ?", id)
			if err != nil {
				return err
			}
			for _, row := range rows {
				s.writeStatement("REPLACE INTO ", table.quotedName, " VALUES ", s.formatRow(row))
			}
		}
		return nil
	})
}

// listNewNodeEntries returns the ids of the entries that an R-Tree node has gained, or whose coordinates have changed.
// Those of an interior node are not rowids, which at worst makes the script write an unchanged row.
func listNewNodeEntries(change *Change, coordinateCount int) (ids []engine.Value) {
	const headerSize, idSize, coordinateSize = 4, 8, 4
	listEntries := func(row []engine.Value) [][]byte {
		if row == nil || len(row[1].Bytes) < headerSize {
			return nil
		}
		content, entrySize := row[1].Bytes[headerSize:], idSize+coordinateSize*coordinateCount
		entryCount := min(int(binary.BigEndian.Uint16(row[1].Bytes[2:])), len(content)/entrySize)
		return slices.Collect(slices.Chunk(content[:entryCount*entrySize], entrySize))
	}
	formerEntries := listEntries(change.Before)
	for _, entry := range listEntries(change.After) {
		if !slices.ContainsFunc(formerEntries, func(former []byte) bool { return bytes.Equal(former, entry) }) {
			ids = append(ids, engine.Value{Type: engine.Integer, Integer: int64(binary.BigEndian.Uint64(entry))})
		}
	}
	return ids
}
