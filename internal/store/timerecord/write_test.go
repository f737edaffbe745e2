package timerecord

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// In format 4, each pack and seal of the node waits for WriteRecords.
func TestUnwritableTimeRecordOfOneTenantDelaysNoPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, tenant := memstore.New(), chain.TenantID{1}
		store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodPut && strings.HasPrefix(request.Key, GetKey(tenant)) {
				return failure.Errorf(failure.Unavailable, "PUT %s is refused", request.Key)
			}
			return apply()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		times := &pack.Times{Tenants: pack.TenantRanges{tenant: {{First: 1, Last: 2, Offset: time.Minute, Until: 3}}}}
		knownbug.ExpectFailure(t, "v48", "deadline exceeded", NewRecorder(store, nil).WriteRecords(ctx, times))
	})
}
