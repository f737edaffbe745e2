package routing

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// countLookupReads returns the store requests of lookups whose owner is ready, is in the directory, and responds after latency.
func countLookupReads(t *testing.T, latency time.Duration) (requestCount int64) {
	synctest.Test(t, func(t *testing.T) {
		d := newDownOwner(t, 20)
		d.fleet.SetStatus(d.owner, cluster.Status{Ready: true})
		_, err := d.entry.SendProbe(t.Context(), d.owner.Self().Node, time.Second)
		require.NoError(t, err)
		for _, name := range d.names {
			route, _ := d.router.cache.Peek(name)
			d.entry.Directory.RegisterForOwner(directory.Entry{Tenant: route.Tenant, Name: name, State: directory.Named, Owner: route.Node})
		}
		d.router.cache.Purge()
		time.Sleep(2 * cluster.ProbeTimeout)
		d.fleet.Latency.Store(int64(latency))
		d.storeRequestCount.Store(0)
		for _, name := range d.names {
			go func() {
				location, err := d.router.Locate(t.Context(), name, false)
				assert.NoError(t, err)
				assert.Equal(t, d.owner.Self().Address, location.Address)
			}()
		}
		time.Sleep(2 * routeTimeout)
		requestCount = d.storeRequestCount.Load()
	})
	return requestCount
}

func TestBusyOwnerCausesNoLookupInTheStore(t *testing.T) {
	require.Zero(t, countLookupReads(t, time.Millisecond))
	var violation error
	if requestCount := countLookupReads(t, 400*time.Millisecond); requestCount > 0 {
		violation = fmt.Errorf("a slow probe causes %d store requests", requestCount)
	}
	knownbug.ExpectFailure(t, "v37", "a slow probe causes", violation)
}
