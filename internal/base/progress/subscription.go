package progress

import "context"

type subscriptionKey struct{}

// WithSubscription returns a context that receives the progress of its calls to other nodes.
func WithSubscription(ctx context.Context) context.Context {
	return context.WithValue(ctx, subscriptionKey{}, true)
}

// IsSubscribed reports whether ctx needs the progress of its calls to other nodes.
func IsSubscribed(ctx context.Context) bool {
	return ctx.Value(subscriptionKey{}) != nil || HasStallTimeout(ctx)
}
