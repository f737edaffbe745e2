package objectstore

import (
	"context"
	"time"
)

// urgentReadHedgeAfter is near S3's 80th percentile GET latency, so the retry budget can pay for every hedge.
const urgentReadHedgeAfter = 45 * time.Millisecond

type urgentReadsKey struct{}

// WithUrgentReads makes the reads under ctx hedge earlier. It suits short reads for which a statement waits.
func WithUrgentReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgentReadsKey{}, true)
}

func (o callOptions) applyUrgency(ctx context.Context) callOptions {
	if ctx.Value(urgentReadsKey{}) != nil {
		o.hedgeAfter = urgentReadHedgeAfter
	}
	return o
}
