package progress

import "context"

type (
	workKey         struct{}
	subscriptionKey struct{}
)

// WithWorkFunc returns a context whose RecordWork calls go to callback, and to the callbacks of ctx. Calls may be concurrent.
func WithWorkFunc(ctx context.Context, callback func()) context.Context {
	outer, ok := ctx.Value(workKey{}).(func())
	if !ok {
		return context.WithValue(ctx, workKey{}, callback)
	}
	return context.WithValue(ctx, workKey{}, func() {
		callback()
		outer()
	})
}

// RecordWork states that a part of the work under ctx is complete. Unlike RecordStep,
// it is not called for a request that may still fail and be repeated without limit.
func RecordWork(ctx context.Context) {
	if callback, ok := ctx.Value(workKey{}).(func()); ok {
		callback()
	}
}

// WithSubscription returns a context that receives the progress of its calls to other nodes.
func WithSubscription(ctx context.Context) context.Context {
	return context.WithValue(ctx, subscriptionKey{}, true)
}

// IsSubscribed reports whether ctx needs the progress of its calls to other nodes.
func IsSubscribed(ctx context.Context) bool {
	return ctx.Value(subscriptionKey{}) != nil || HasStallTimeout(ctx)
}
