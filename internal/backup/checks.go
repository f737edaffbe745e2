package backup

import (
	"context"
	"errors"
	"maps"
	"sync"

	"bilberry.dev/bilberry/internal/backup/verify"
)

// check is one part of a verification. It adds the damage that it finds to its second argument.
type check func(context.Context, verify.Findings) error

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

func (g *checkGroup) addCheck(run check) checkResult {
	findings := verify.Findings{}
	if !isExplicit(g.ctx) {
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

// runChecks adds the results of all checks to findings.
func runChecks(ctx context.Context, findings verify.Findings, checks ...check) (err error) {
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
