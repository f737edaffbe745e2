package patch

import (
	"sort"
	"sync"
)

// composer holds the parsed first patch of a composition.
type composer struct {
	writer
	operations []operation
}

var composerPool = sync.Pool{New: func() any { return new(composer) }}

// Compose appends to dst one patch with the effect of first followed by
// second. It needs no page image. The result holds at most pageSize literal
// bytes however many patches were composed, and ignores the previous image if
// either input does. The spare capacity of dst must not overlap the inputs.
func Compose(dst, first, second []byte, pageSize int) ([]byte, error) {
	c := composerPool.Get().(*composer)
	defer composerPool.Put(c)

	c.operations = c.operations[:0]
	operations := newParser(first, pageSize)
	for operations.readOperation() {
		c.operations = append(c.operations, operations.operation)
	}
	if operations.err != nil {
		return dst, operations.err
	}

	c.startPatch(dst, IgnoresPrevious(first) || IgnoresPrevious(second))
	operations = newParser(second, pageSize)
	for operations.readOperation() {
		if operations.kind == kindCopy {
			c.addRange(first, operations.source, operations.source+operations.length)
		} else {
			c.addSlice(second, operations.operation, 0, operations.length)
		}
	}
	output := c.finishPatch()
	if operations.err != nil {
		return dst, operations.err
	}
	return output, nil
}

// addRange adds the operations by which first produces the bytes [start, end).
func (c *composer) addRange(first []byte, start, end int) {
	index := sort.Search(len(c.operations), func(i int) bool { return c.operations[i].offset > start }) - 1
	for ; start < end; index++ {
		current := c.operations[index]
		length := min(end, current.offset+current.length) - start
		c.addSlice(first, current, start-current.offset, length)
		start += length
	}
}

// addSlice adds length bytes of an operation of patch, starting skip bytes into it.
func (c *composer) addSlice(patch []byte, current operation, skip, length int) {
	if current.kind == kindLiteral {
		c.addLiteral(patch[current.source+skip:][:length])
	} else {
		c.addOperation(current.kind, current.source+skip, length)
	}
}
