package cluster

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/control/peer"
)

// CallPossibleOwners invokes method on every other node. It fails unless each one that may own tenants answers.
func CallPossibleOwners[Request, Response any](
	ctx context.Context, router *Router, method peer.Method[Request, Response], request Request,
) ([]Response, error) {
	return callNodes(ctx, router, method, request, router.membership.mayServeTenants)
}

// CallOtherNodes is CallPossibleOwners, but fails unless every node that is not removed answers.
func CallOtherNodes[Request, Response any](
	ctx context.Context, router *Router, method peer.Method[Request, Response], request Request,
) ([]Response, error) {
	return callNodes(ctx, router, method, request, func(context.Context, string) bool { return true })
}

func callNodes[Request, Response any](
	ctx context.Context, router *Router, method peer.Method[Request, Response], request Request,
	mustAnswer func(ctx context.Context, node string) bool,
) (responses []Response, _ error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, node := range router.membership.loadRing(ctx, recordLifetime)[1:] {
		group.Go(func() error {
			if router.membership.getMember(node).record.Removed {
				return nil
			}
			response, err := Call(ctx, router.membership, node, method, request)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses = append(responses, response)
			} else if mustAnswer(ctx, node) {
				return fmt.Errorf("node %s gives no answer: %w", node, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return responses, err
}
