package mirror

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/failure"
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
func (s *tenantSync) markMissingPeriods(ctx context.Context) error {
	if s.stored.Manifest == nil || s.stored.Mirror == nil || s.stored.hasState() && !s.stored.IsFollowing() {
		return nil
	}
	next := s.stored.Clone()
	state := *next.Mirror
	state.HasMissedAnnouncement, next.Mirror = s.stored.hasState(), &state
	return s.swapManifest(ctx, next)
}
