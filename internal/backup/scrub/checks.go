package scrub

import (
	"context"
	"errors"
	"maps"
	"sync"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
)

// Check is one part of a verification. It adds the damage that it finds to its second argument.
type Check func(context.Context, verify.Findings) error

// checkResult waits for the findings of a check. It is called at most once.
type checkResult func() (verify.Findings, error)

// checkGroup runs checks concurrently if a client waits for them. In the
// background it runs each only when its result is needed, which bounds memory.
type checkGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newCheckGroup(ctx context.Context) *checkGroup {
	ctx, cancel := context.WithCancel(ctx)
	return &checkGroup{ctx: ctx, cancel: cancel}
}

func (g *checkGroup) addCheck(run Check) checkResult {
	findings := verify.Findings{}
	if !scheduler.IsExplicit(g.ctx) {
		return func() (verify.Findings, error) { return findings, run(g.ctx, findings) }
	}
	result := make(chan error, 1)
	g.running.Go(func() { result <- run(g.ctx, findings) })
	return func() (verify.Findings, error) { return findings, <-result }
}

// close cancels the checks that still run, and waits for them.
func (g *checkGroup) close() {
	g.cancel()
	g.running.Wait()
}

// RunChecks adds the results of all checks to findings.
func RunChecks(ctx context.Context, findings verify.Findings, checks ...Check) (err error) {
	group := newCheckGroup(ctx)
	defer group.close()
	results := make([]checkResult, len(checks))
	for index, run := range checks {
		results[index] = group.addCheck(run)
	}
	for _, waitForResult := range results {
		found, checkErr := waitForResult()
		maps.Copy(findings, found)
		err = errors.Join(err, checkErr)
	}
	return err
}
