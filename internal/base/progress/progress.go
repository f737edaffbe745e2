// Package progress carries a progress callback through a context, so that long
// work reports to a progress bar or an asynchronous operation.
package progress

import "context"

// Func receives the completed and total bytes of a phase. Calls may be concurrent.
type Func func(phase string, completedBytes, totalBytes int64)

type contextKey struct{}

// WithFunc returns a context whose Report calls go to callback.
func WithFunc(ctx context.Context, callback Func) context.Context {
	return context.WithValue(ctx, contextKey{}, callback)
}

// Report calls the context's Func, if it has one, and counts as a step.
func Report(ctx context.Context, phase string, completedBytes, totalBytes int64) {
	RecordStep(ctx)
	if callback, ok := ctx.Value(contextKey{}).(Func); ok {
		callback(phase, completedBytes, totalBytes)
	}
}
