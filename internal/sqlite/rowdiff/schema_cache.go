package rowdiff

import (
	"context"
	"encoding/binary"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/btree"
)

// SchemaCache lets a series of diffs skip the SQL that describes a schema, for as long as that stays the same.
// It holds the last schema. The zero SchemaCache is empty, and it is safe for concurrent use.
type SchemaCache struct {
	mutex   sync.Mutex
	hash    chain.Checksum
	objects []Object
	tables  []*Table
}

// load calls describe, which sets the objects and tables of s, unless c has a schema with the same rows.
// The schema cookie would not do: after an in-place restore, one value stands for two schemas.
func (c *SchemaCache) load(ctx context.Context, s *state, firstPage []byte, describe func() error) error {
	content, err := s.appendSchemaRows(ctx, []byte{byte(s.header.Encoding)}, btree.SchemaRootPage, firstPage, 1)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hash := chain.HashBytes(content); hash != c.hash {
		if err := describe(); err != nil {
			return err
		}
		c.hash, c.objects, c.tables = hash, s.objects, s.tables
	}
	s.objects, s.tables = c.objects, c.tables
	return nil
}

// appendSchemaRows appends an encoding of the rows of sqlite_schema below a page.
func (s *state) appendSchemaRows(ctx context.Context, content []byte, number uint32, data []byte, depth int) ([]byte, error) {
	const columnCount = 5
	page, err := s.parsePage(number, data, true)
	if err != nil || depth > btree.MaxDepth {
		return nil, btree.ErrMalformed
	}
	children := btree.ListChildren(number, data)
	images, err := s.readPages(ctx, children)
	for index := 0; index < len(children) && err == nil; index++ {
		content, err = s.appendSchemaRows(ctx, content, children[index], images[children[index]], depth+1)
	}
	for index := 0; page.IsLeaf() && index < page.CountCells() && err == nil; index++ {
		var cell btree.Cell
		var values []btree.Value
		if cell, err = page.GetCell(index); err == nil {
			values, err = s.readValues(ctx, cell, columnCount)
		}
		for _, value := range values {
			content = append(binary.AppendVarint(content, value.Number+int64(len(value.Content))), value.Content...)
		}
	}
	return content, err
}
