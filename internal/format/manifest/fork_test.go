package manifest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMakePermanentKeepsARetentionThatASettingHasLengthened(t *testing.T) {
	lengthened := Retention{Period: 2160 * time.Hour}
	m := Manifest{ExpiresAt: 1, Retention: lengthened, Origin: &Origin{PermanentRetention: Retention{Period: 720 * time.Hour}}}
	m.MakePermanent(0)
	require.Equal(t, lengthened, m.Retention)
}
