package rowdiff

import (
	"cmp"
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/format/btree"
)

// key is the rowid of a cell, or else the values by which its b-tree is ordered.
type key struct {
	rowID  int64
	values []btree.Value
}

// keyOrder has an element for each value of a key. It is empty for a b-tree with rowids.
type keyOrder []valueOrder

type valueOrder struct {
	collation    btree.Collation
	isDescending bool
}

func (o keyOrder) hasRowIDs() bool { return len(o) == 0 }

func (o keyOrder) compareKeys(a, b key) int {
	for index, column := range o {
		if order := btree.CompareValues(a.values[index], b.values[index], column.collation); order != 0 {
			if column.isDescending {
				return -order
			}
			return order
		}
	}
	return cmp.Compare(a.rowID, b.rowID)
}

func (s *state) readKey(ctx context.Context, cell btree.Cell, order keyOrder) (key, error) {
	if order.hasRowIDs() {
		return key{rowID: cell.RowID}, nil
	}
	values, err := s.readValues(ctx, cell, len(order))
	if err == nil && len(values) < len(order) {
		err = fmt.Errorf("%w: a key has %d values, expected %d", btree.ErrMalformed, len(values), len(order))
	}
	return key{values: values}, err
}

// searchPage returns the index of the first cell whose key is not less than target, and whether the two are equal.
func (s *state) searchPage(ctx context.Context, page btree.Page, order keyOrder, target key) (index int, isEqual bool, _ error) {
	for end := page.CountCells(); index < end; {
		middle := (index + end) / 2
		cell, err := page.GetCell(middle)
		if err != nil {
			return 0, false, err
		}
		current, err := s.readKey(ctx, cell, order)
		if err != nil {
			return 0, false, err
		}
		switch comparison := order.compareKeys(current, target); {
		case comparison == 0:
			return middle, true, nil
		case comparison < 0:
			index = middle + 1
		default:
			end = middle
		}
	}
	return index, false, nil
}
