package pins

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestOldPinIsCheckedWithinTheRetentionOrAnHour(t *testing.T) {
	lastCheck := chain.Time(3 * time.Hour)
	expectedDelays := map[time.Duration]time.Duration{time.Minute: time.Minute, 720 * time.Hour: time.Hour, 0: time.Hour}
	for retention, expected := range expectedDelays {
		assert.Equal(t, lastCheck.Add(expected), findNextCheck(manifest.Pin{}, lastCheck, retention), retention)
	}
}
