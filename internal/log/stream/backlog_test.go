package stream_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const (
	backlogTenantCount = 50
	// backlogRoundCount commits of partSize exceed what a tenant may put into a pack.
	backlogRoundCount = 2 * bulkPartCount
)

// commitBacklog interleaves the commits of many tenants. Some have several parts.
func (f *fixture) commitBacklog(tenants []*tenantModel) {
	for round := range backlogRoundCount {
		for _, tenant := range tenants {
			f.appendPart(tenant, partSize, round%3 != 1)
		}
	}
}

func (f *fixture) attachTenants(count int) (tenants []*tenantModel) {
	for range count {
		tenants = append(tenants, f.attachTenant())
	}
	f.waitUntilIdle()
	return tenants
}

func (f *fixture) requireLinearReads(tenants []*tenantModel) {
	require.LessOrEqual(f, f.writer.log.ReadByteCount.Load(), 3*f.writer.log.End())
	for _, tenant := range tenants {
		require.NotNil(f, f.checkComplete(tenant).Pieces[len(f.readTail(tenant).Pieces)-1].Segment)
	}
}

func TestSealReadsTheBacklogOfManyTenantsAFewTimes(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenants := f.attachTenants(backlogTenantCount)
		f.writer.stop()
		f.commitBacklog(tenants)
		f.sealEpoch()
		f.requireLinearReads(tenants)
	})
}

func TestWriterReadsTheBacklogOfManyTenantsAFewTimes(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenants := f.attachTenants(backlogTenantCount)
		f.commitBacklog(tenants)
		advanceTime(time.Minute)
		f.requireLinearReads(tenants)
	})
}

func TestSealUploadsTheSmallBacklogsOfManyTenantsConcurrently(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenants := f.attachTenants(backlogTenantCount)
		f.writer.stop()
		f.commitBacklog(tenants)
		var startedCount atomic.Int64
		allStarted := make(chan struct{})
		f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if strings.Contains(request.Key, "/segments/") {
				if startedCount.Add(1) == backlogTenantCount {
					close(allStarted)
				}
				select {
				case <-allStarted:
				case <-time.After(time.Hour):
					return errInjected
				}
			}
			return apply()
		})
		f.sealEpoch()
	})
}
