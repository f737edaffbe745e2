package storeguard

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestClusterIsFoundedOnAStoreThatThrottlesSomeChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const foundingCheckCount = 20
		store := memstore.New()
		watch := newWatch(store)
		watch.options.FoundingDelay = foundingCheckCount * RefusalPollInterval
		var err error
		for index := range 15 * foundingCheckCount {
			store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
				if index%10 == 0 {
					return errors.New("the request is throttled")
				}
				return apply()
			})
			if err = watch.check(t.Context(), applicant{storeURL: "s3://backups"}, nil, nil); err == nil {
				break
			}
			time.Sleep(RefusalPollInterval)
		}
		knownbug.ExpectFailure(t, "v43", "the bucket has no cluster yet", err)
	})
}
