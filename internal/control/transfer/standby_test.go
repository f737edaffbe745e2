package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestDelayedFollowRequestIsRefusedBeforeItTouchesTheLog(t *testing.T) {
	for label, owner := range map[string]manifest.Ownership{
		"the standby owns the tenant":  {Stream: chain.StreamID{Node: "standby", Number: 1}, Epoch: 2},
		"a third node owns the tenant": {Stream: chain.StreamID{Node: "third", Number: 1}, Epoch: 2},
	} {
		t.Run(label, func(t *testing.T) {
			id, store := chain.NewTenantID(), memstore.New()
			_, err := catalog.SwapManifest(t.Context(), store, &catalog.Verified{}, &manifest.Manifest{
				Tenant: id, Name: "shop", PageSize: 4096, Owner: owner, Generations: []manifest.Generation{{ID: "first"}},
			})
			require.NoError(t, err)
			settings := &config.Config{NodeID: "standby", DataDir: t.TempDir()}
			files := localcopy.NewDisk(localcopy.Options{Config: settings, FS: vfs.OS}).GetCopy(id)
			standby := (&Service{Options: Options{Config: settings, Store: store}}).NewTarget(id, files, idleHydration{})
			require.NotPanics(t, func() {
				request := followRequest{Tenant: id, Tail: stream.Tail{OwnershipEpoch: 1}}
				_, err = standby.advanceStandby(t.Context(), request)
			}, "the request has reached the stream or the log, which are nil")
			require.ErrorContains(t, err, "has changed")
		})
	}
}

type idleHydration struct{ Hydration }

func (idleHydration) StartIfNeeded() <-chan struct{} { return nil }
