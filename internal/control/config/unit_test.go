package config

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSystemdUnitOutlastsTheDefaultShutdownTimeout(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/systemd/bilberry.service")
	require.NoError(t, err)
	require.Contains(t, string(unit), fmt.Sprintf("\nTimeoutStopSec=%.0f\n", (Default().ShutdownTimeout+30*time.Second).Seconds()))
}
