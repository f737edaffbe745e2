// Package parallel runs the stages of a data pipeline concurrently, in order and in bounded memory.
package parallel

import (
	"context"
	"iter"
	"sync"
)

// Throttle admits one unit of background work on byteCount uncompressed bytes.
// It is never held during a store request. A nil Throttle admits everything.
type Throttle = func(ctx context.Context, byteCount int) (release func(), err error)

// RunThrottled calls work once throttle admits byteCount bytes.
func RunThrottled(ctx context.Context, throttle Throttle, byteCount int, work func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if throttle != nil {
		release, err := throttle(ctx, byteCount)
		if err != nil {
			return err
		}
		defer release()
	}
	return work()
}

// Window bounds the inputs of Map that were started and not yet yielded.
type Window[In any] struct {
	// Capacity is their largest total weight. A heavier input runs alone.
	Capacity int
	// Weigh returns the weight of an input. If it is nil, every input weighs 1.
	Weigh func(In) int
}

type task[Out any] struct {
	done   chan struct{}
	weight int
	output Out
	err    error
}

// Map yields transform of each input in input order, and ends after the first
// error. No call of transform outlives the iteration.
func Map[In, Out any](ctx context.Context, inputs iter.Seq2[In, error], window Window[In], transform func(context.Context, In) (Out, error)) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		var queue []*task[Out]
		queueWeight := 0
		drainTo := func(maxWeight int) bool {
			for len(queue) > 0 && queueWeight > maxWeight {
				head := queue[0]
				queue[0], queue = nil, queue[1:]
				queueWeight -= head.weight
				<-head.done
				if !yield(head.output, head.err) || head.err != nil {
					return false
				}
			}
			return true
		}
		for input, err := range inputs {
			next := &task[Out]{done: make(chan struct{}), weight: 1}
			if err != nil {
				if drainTo(0) {
					yield(next.output, err)
				}
				return
			}
			if window.Weigh != nil {
				next.weight = max(1, window.Weigh(input))
			}
			if !drainTo(window.Capacity - next.weight) {
				return
			}
			queue, queueWeight = append(queue, next), queueWeight+next.weight
			running.Go(func() {
				defer close(next.done)
				defer RecoverPanic(&next.err)
				next.output, next.err = transform(ctx, input)
			})
		}
		drainTo(0)
	}
}

// FromSlice yields values without an error.
func FromSlice[T any](values []T) iter.Seq2[T, error] {
	return Flatten(func(yield func([]T, error) bool) { yield(values, nil) })
}

// Flatten yields the elements of each batch, and ends after the first error.
func Flatten[T any](batches iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for batch, err := range batches {
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			for _, value := range batch {
				if !yield(value, nil) {
					return
				}
			}
		}
	}
}
