package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
)

// callTimeout bounds a call whose work does not grow with the database.
const callTimeout = 15 * time.Second

// Node is the part of client.Client that an agent uses.
type Node interface {
	RegisterSource(ctx context.Context, name string, registration sourceapi.Registration) (sourceapi.State, error)
	ReadPageHashes(ctx context.Context, request sourceapi.HashRequest) ([]chain.Checksum, error)
	StagePages(ctx context.Context, pages sourceapi.StagedPages) error
	SendBatch(ctx context.Context, batch sourceapi.Batch) (sourceapi.State, error)
	SendHeartbeat(ctx context.Context, heartbeat sourceapi.Heartbeat) (sourceapi.HeartbeatReply, error)
	ReportCutover(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.State, error)
}

// cluster selects the node for each call, and sets the clock by the replies.
type cluster struct {
	nodes     []Node
	nodeIndex atomic.Uint64
	clock     *sourceapi.Clock

	smallBodies, largeBodies lane
	inFlightBytes            atomic.Int64
}

// call moves on to the next node if send gets no answer.
func (c *cluster) call(ctx context.Context, timeout time.Duration, send func(context.Context, Node) error) error {
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	index := c.nodeIndex.Load()
	err := send(callCtx, c.nodes[index%uint64(len(c.nodes))])
	if code := failure.CodeOf(err); ctx.Err() == nil && (code == failure.Unavailable || code == failure.OutcomeUnknown || callCtx.Err() != nil) {
		c.nodeIndex.CompareAndSwap(index, index+1)
	}
	return err
}

func (c *cluster) callForState(
	ctx context.Context, timeout time.Duration, send func(context.Context, Node) (sourceapi.State, error),
) (state sourceapi.State, err error) {
	sendTime := time.Now()
	err = c.call(ctx, timeout, func(ctx context.Context, node Node) (err error) {
		state, err = send(ctx, node)
		return err
	})
	if err == nil {
		c.observeTime(sendTime, state.Time)
	}
	return state, err
}

func (c *cluster) observeTime(sendTime time.Time, clusterTime chain.Time) {
	if clusterTime != 0 {
		c.clock.ObserveReply(sendTime, time.Now(), clusterTime)
	}
}

// errCutOver ends the following of a file whose tenant has become writable.
var errCutOver = errors.New("the tenant was cut over")

// isSessionEnded reports whether err means that the cluster will not take the file's commits without an operator.
func isSessionEnded(err error) bool {
	code := failure.CodeOf(err)
	return errors.Is(err, errCutOver) || code == failure.SourceFenced || code == failure.TenantNotFound || code == failure.TenantExists
}

// isRefusal reports whether err needs an operator.
func isRefusal(err error) bool {
	code := failure.CodeOf(err)
	return isSessionEnded(err) || code == failure.InvalidRequest || code == failure.Unauthorized || code == failure.Forbidden ||
		code == failure.TooLarge || code == failure.Conflict || code == failure.QuotaExceeded
}
