package restore

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// One slow answer of the store leaves a pack's commits unchecked until the next pack. A reader waits for that one.

const (
	// ClockCheckTimeout bounds that wait. It covers every phase of the store's second several times.
	ClockCheckTimeout = 3 * time.Second
	// ClockCheckInterval separates its attempts.
	ClockCheckInterval = 200 * time.Millisecond
)

// awaitsClockCheck reports whether err refuses a timestamp that a later pack of the stream may resolve.
func (v *view) awaitsClockCheck(ctx context.Context, err error) bool {
	if v.ownerTail != nil || failure.CodeOf(err) != failure.TimestampUncertain {
		return false
	}
	loaded, err := v.loadTail(ctx)
	return err == nil && slices.ContainsFunc(loaded.writerTimes, pack.BoundsUncheckedLag)
}

// readManifestAfterDelay returns nil if ctx ends or the read fails, which leaves the refusal in place.
func (v *view) readManifestAfterDelay(ctx context.Context) *manifest.Manifest {
	if !contextutil.Sleep(ctx, ClockCheckInterval) {
		return nil
	}
	stored, err := catalog.ReadManifest(ctx, v.store, v.manifest.Tenant)
	if err != nil {
		return nil
	}
	return stored.Manifest
}
