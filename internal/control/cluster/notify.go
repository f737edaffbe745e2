package cluster

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/control/peer"
)

// NotifyOtherNodes invokes method on every other node, and returns those that are not removed and did not succeed.
func NotifyOtherNodes[Request any](ctx context.Context, membership *Membership, method peer.Method[Request, struct{}], request Request) []string {
	// Since no node must answer, there is no error.
	replies, _ := callNodes(ctx, membership, method, request, func(context.Context, string) bool { return false })
	return slices.DeleteFunc(replies.SilentNodes, func(node string) bool { return membership.GetMember(node).Record.Removed })
}
