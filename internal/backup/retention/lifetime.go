package retention

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/format/manifest"
)

// getLifetime returns the expires_in of m. ok is false unless m is a live fork that has one.
func getLifetime(m *manifest.Manifest) (lifetime time.Duration, ok bool) {
	return time.Duration(m.ExpiresAt - m.CreatedAt), m.ExpiresAt != 0 && !m.IsDeleted()
}

// MayLifetimeHaveEnded reports, without I/O, whether ConfirmLifetimeEnded is worth a call.
func (e *Expirer) MayLifetimeHaveEnded() bool {
	remainder, isExpiring := e.MeasureLifetimeRemainder()
	return isExpiring && remainder <= 0
}

// MeasureLifetimeRemainder returns the time until MayLifetimeHaveEnded, unless a clock is stepped.
func (e *Expirer) MeasureLifetimeRemainder() (_ time.Duration, isExpiring bool) {
	m := e.Committer.Manifest()
	lifetime, ok := getLifetime(m)
	if !ok {
		return 0, false
	}
	return e.lifetimeTimer.MeasureRemainder(e.Tenant.FindLifetimeCutoff, m.CreatedAt, lifetime), true
}

// ConfirmLifetimeEnded reports whether the tenant is a live fork whose lifetime has certainly ended.
func (e *Expirer) ConfirmLifetimeEnded(ctx context.Context) (bool, error) {
	m := e.Committer.Manifest()
	lifetime, ok := getLifetime(m)
	if !ok {
		return false, nil
	}
	hasEnded, err := e.lifetimeTimer.ConfirmElapsed(ctx, e.Committer.ReadUncertainTimes, e.Tenant.FindLifetimeCutoff, m.CreatedAt, lifetime)
	// The fork may have become permanent during the read.
	_, ok = getLifetime(e.Committer.Manifest())
	return hasEnded && ok, err
}
