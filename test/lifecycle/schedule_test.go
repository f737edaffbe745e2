package lifecycle_test

import (
	"time"

	"bilberry.dev/bilberry/internal/control/config"
)

// newSettingsWithoutVerification is for a scenario that counts requests, or needs files that are not checkpointed.
// A scheduled verification reads every object and checkpoints, at a time that depends on the random tenant id.
func newSettingsWithoutVerification() config.Config {
	settings := config.Default()
	settings.VerifyInterval = 20 * 365 * 24 * time.Hour
	return settings
}
