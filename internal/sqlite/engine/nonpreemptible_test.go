package engine_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestLongInstructionsOfManyTenantsUseNoMoreThanTheCores(t *testing.T) {
	const coreCount, tenantCount = 2, 4
	const quadratic = "SELECT printf('%.*c', 2000000, 'a') LIKE '%' || printf('%.*c', 40000, 'a') || 'b'"
	scheduler := timeslice.NewScheduler(coreCount, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	var statements sync.WaitGroup
	defer statements.Wait()
	defer cancel()
	for index := range tenantCount {
		session := enginetest.Open(t, enginetest.Options{Scheduler: scheduler, Owner: resource.Owner(fmt.Sprint(index))}).OpenSession(t)
		statements.Go(func() { _, _ = session.Execute(ctx, &engine.Statement{SQL: quadratic}, nil) })
	}
	var violation error
	for ; violation == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if count := engine.CountNonPreemptibleStatements(); count > coreCount {
			violation = fmt.Errorf("%d statements compute without yielding on %d cores", count, coreCount)
		}
	}
	knownbug.ExpectFailure(t, "j18", "compute without yielding", violation)
}
