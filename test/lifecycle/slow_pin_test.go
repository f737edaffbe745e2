package lifecycle_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestVerificationOfAForkThatAwaitsItsPinFindsNoDamage(t *testing.T) {
	settings := config.Default()
	settings.VerifyInterval = 2 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(2)
		reports := &messageCounter{substring: "verification found a damaged object"}
		slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), slog.NewTextHandler(reports, nil))))
		f.refuseUploads(f.id.KeyPrefix() + "manifest")
		waitForFork := startCall(func() (adminapi.ForkResult, error) {
			return f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.Point{}, "24h")
		})
		time.Sleep(8 * time.Second)
		f.endStoreFaults()
		require.NoError(f.t, waitForFork())
		require.Zero(f.t, reports.count.Load())
	})
}
