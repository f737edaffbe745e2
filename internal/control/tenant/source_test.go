package tenant

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
)

func TestJobThatStartsBeforeTheBackupIsSetWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant := &Tenant{backupSet: make(chan struct{})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := source{tenant}.CheckName(ctx, chain.TenantID{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		source{tenant}.CompactAncestors(ctx)

		time.AfterFunc(time.Second, func() { tenant.setBackup(&backup.Tenant{}) })
		require.NoError(t, tenant.waitForBackup(t.Context()))
		require.NotNil(t, tenant.getBackup())
	})
}
