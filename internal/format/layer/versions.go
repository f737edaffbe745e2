package layer

import (
	"fmt"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/format/patch"
)

// versions produces the successive versions of a page in two alternating buffers. A patch
// that is applied in place would need a copy of the page first.
type versions struct {
	// current is the caller's page, which is only read, until the first patch.
	current    []byte
	next, idle []byte
}

var versionsPool = sync.Pool{New: func() any { return new(versions) }}

func newVersions(page []byte) *versions {
	v, size := versionsPool.Get().(*versions), len(page)
	v.current, v.next, v.idle = page, slices.Grow(v.next[:0], size)[:size], slices.Grow(v.idle[:0], size)[:size]
	return v
}

func (v *versions) applyPatch(page uint32, change Patch) error {
	if err := patch.Apply(v.next, v.current, change.Data); err != nil {
		return fmt.Errorf("page %d, txid %d: %w", page, change.Txid, err)
	}
	v.current, v.next, v.idle = v.next, v.idle, v.next
	return nil
}

func (v *versions) release() {
	v.current = nil
	versionsPool.Put(v)
}
