package patch

import (
	"fmt"
	"sync"
)

var imagePool = sync.Pool{New: func() any { return new([]byte) }}

// Apply writes the page that patch makes of previous to dst, whose length is
// the page size. previous may be dst itself but must not otherwise overlap it,
// and may be nil if IgnoresPrevious(patch). After an error dst is undefined.
func Apply(dst, previous, patch []byte) error {
	operations := newParser(patch, len(dst))
	if operations.err == nil && !IgnoresPrevious(patch) {
		if len(previous) != len(dst) || len(dst) == 0 {
			return fmt.Errorf("%w: needs a previous image of %d bytes, got %d", ErrMalformed, len(dst), len(previous))
		}
		if &dst[0] == &previous[0] {
			image := imagePool.Get().(*[]byte)
			defer imagePool.Put(image)
			*image = append((*image)[:0], previous...)
			previous = *image
		}
	}
	for operations.readOperation() {
		target := dst[operations.offset:][:operations.length]
		switch operations.kind {
		case kindLiteral:
			copy(target, patch[operations.source:])
		case kindCopy, kindKeep:
			copy(target, previous[operations.source:])
		case kindZero:
			clear(target)
		}
	}
	return operations.err
}
