package cluster

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/control/peer"
)

// Replies are the responses of the other nodes.
type Replies[Response any] struct {
	Responses []Response
	// SilentNodes did not answer and did not have to. Their silence denies nothing.
	SilentNodes []string
}

// CallPossibleOwners invokes method on every other node. It fails unless each one that may own tenants answers.
func CallPossibleOwners[Request, Response any](
	ctx context.Context, membership *Membership, method peer.Method[Request, Response], request Request,
) (Replies[Response], error) {
	return callNodes(ctx, membership, method, request, membership.MayServeTenants)
}

// CallOtherNodes is CallPossibleOwners, but fails unless every node that is not removed answers.
func CallOtherNodes[Request, Response any](
	ctx context.Context, membership *Membership, method peer.Method[Request, Response], request Request,
) (Replies[Response], error) {
	return callNodes(ctx, membership, method, request, func(context.Context, string) bool { return true })
}

func callNodes[Request, Response any](
	ctx context.Context, membership *Membership, method peer.Method[Request, Response], request Request,
	mustAnswer func(ctx context.Context, node string) bool,
) (replies Replies[Response], _ error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(ReadConcurrency)
	for _, node := range membership.LoadNodes(ctx, recordLifetime)[1:] {
		group.Go(func() error {
			var response Response
			isAnswered := false
			if !membership.GetMember(node).Record.Removed {
				var err error
				response, err = Call(ctx, membership, node, method, request)
				if isAnswered = err == nil; !isAnswered && mustAnswer(ctx, node) {
					return fmt.Errorf("node %s gives no answer: %w", node, err)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isAnswered {
				replies.Responses = append(replies.Responses, response)
			} else {
				replies.SilentNodes = append(replies.SilentNodes, node)
			}
			return nil
		})
	}
	err := group.Wait()
	return replies, err
}
