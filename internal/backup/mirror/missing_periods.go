package mirror

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// isTransientError reports whether err is an outage or a lost swap, as opposed to a fault of one tenant's records.
func isTransientError(err error) bool {
	isOutage := failure.CodeOf(err) == failure.Unavailable && !errors.Is(err, objectstore.ErrUnreadable)
	return isOutage || errors.Is(err, register.ErrConflict)
}

// markMissingPeriods records that an announced manifest could not be copied, if that may have a new uncaptured period.
// It swaps a fence or a marked manifest too, which fails a running copy of an older manifest.
// After an error, the target must not get the tenant's later commits.
func (s *tenantSync) markMissingPeriods(ctx context.Context) error {
	if err := s.readStored(ctx); err != nil {
		original, sourceErr := catalog.ReadManifest(ctx, s.source, s.id)
		if sourceErr == nil && original.Manifest.Source == nil && !isTransientError(err) {
			return nil
		}
		return err
	}
	if s.stored.Manifest == nil || s.stored.Mirror == nil || s.stored.hasState() && !s.stored.IsFollowing() {
		return nil
	}
	next := s.stored.Clone()
	state := *next.Mirror
	state.HasMissedAnnouncement, next.Mirror = s.stored.hasState(), &state
	if err := s.swapManifest(ctx, next); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.noteChange(s.id, time.Now()) // The next successful attempt removes the mark.
	return nil
}
