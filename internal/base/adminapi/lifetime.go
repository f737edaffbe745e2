package adminapi

import (
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

// maxLifetime keeps an expiry within the range of chain.Time.
const maxLifetime = 3650 * 24 * time.Hour

// ParseLifetime parses the expires_in of a fork or a mark. It returns zero for an empty one.
func ParseLifetime(expiresIn string) (time.Duration, error) {
	if expiresIn == "" {
		return 0, nil
	}
	lifetime, err := timestamp.ParseDuration(expiresIn)
	if err == nil && (lifetime < time.Second || lifetime > maxLifetime) {
		err = errors.New("expected a duration from 1s to 3650d, such as 2h or 7d")
	}
	if err != nil {
		return 0, failure.Errorf(failure.InvalidRequest, "expires_in is %.100q, %w", expiresIn, err)
	}
	return lifetime, nil
}
