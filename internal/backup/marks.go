package backup

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxMarkRemovalAttempts bounds the repetitions after an expiry or a repair has changed the held objects.
const maxMarkRemovalAttempts = 4

// AddMark keeps the position of mark, which must be published, restorable until the mark expires.
func (t *Tenant) AddMark(ctx context.Context, mark manifest.Mark) (pin manifest.Pin, err error) {
	err = t.runExplicit(ctx, nil, func(ctx context.Context) (err error) {
		pin, err = t.marks.AddMark(ctx, mark)
		return err
	})
	return pin, err
}

// RemoveMarks removes the marks for which isRemoved is true.
func (t *Tenant) RemoveMarks(ctx context.Context, isRemoved func(manifest.Pin) bool) error {
	return t.runExplicit(ctx, nil, func(ctx context.Context) (err error) {
		for range maxMarkRemovalAttempts {
			if err = t.marks.RemoveMarks(ctx, isRemoved); !errors.Is(err, retention.ErrStale) {
				break
			}
		}
		return err
	})
}
