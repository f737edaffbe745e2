package agent_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// steppedNode stops after the reply that orders the fence, and before the report of that step.
type steppedNode struct {
	agent.Node
	beforeFence, afterFence *breakpoint
	fenceOnce               sync.Once
}

func (n *steppedNode) ReportCutover(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.State, error) {
	if report.Cutover.Step == sourceapi.StepFence {
		n.fenceOnce.Do(n.afterFence.waitForTest)
	}
	state, err := n.Node.ReportCutover(ctx, report)
	if report.Cutover.Step == sourceapi.StepVerify && state.Cutover.Step == sourceapi.StepFence {
		n.beforeFence.waitForTest()
	}
	return state, err
}

func TestCutoverThatASchemaChangeRefusesLeavesTheFileWritable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	node := &steppedNode{Node: f.admin, beforeFence: newBreakpoint(t), afterFence: newBreakpoint(t)}
	f.runAgent(agent.Options{Nodes: []agent.Node{node}})
	d.waitForBackup()
	cutover := f.startProcess("tenant", "cutover", "shop", "--force")
	node.beforeFence.runWhenReached(t, func() { d.commit("CREATE TABLE work (value)") })
	node.afterFence.runWhenReached(t, func() { d.commit(increment) })
	require.NotZero(t, cutover.waitForExit())
	require.Contains(t, cutover.readLog(), "schema changed")
	d.commit(increment)
	d.requireEveryCommit()
}
