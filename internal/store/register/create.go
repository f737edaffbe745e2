package register

import (
	"cmp"
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Create is Swap of the zero Value in one round trip: it writes both copies at once. Only the key of a manifest or
// of a name's binding may be passed, and only once every node reads format 5. Errors are as for Swap.
// precedesReply is objectstore.PutOptions.PrecedesReply.
//
// Two creators can each win one copy, and copy 1 then decides. That state also follows if copy 1 of a created
// register is lost and a rival's delayed write takes its place. So unless isUncontested, which states that both
// copies were absent, the result may have replaced an acknowledged first revision.
func Create(
	ctx context.Context, store objectstore.Store, key string, data []byte, precedesReply bool,
) (_ Value, isUncontested bool, _ error) {
	next := newRecord(1, data)
	encoded := next.encode()
	options := objectstore.PutOptions{IfAbsent: true, KeepTorn: true, HedgeAfter: hedgeAfter, PrecedesReply: precedesReply}
	var errs [copyCount]error
	var writes sync.WaitGroup
	for index := range errs {
		writes.Go(func() { _, errs[index] = store.Put(ctx, formatCopyKey(key, index), encoded, options) })
	}
	writes.Wait()
	for _, err := range errs {
		if err != nil && !isPreempted(err) {
			return Value{}, false, err
		}
	}
	if cmp.Or(errs[:]...) == nil {
		return newValue(next), true, nil
	}
	value, err := replaceRecord(ctx, store, key, Value{}, next)
	return value, false, err
}

// isCreatedConcurrently reports whether Create may have written the register at key.
func isCreatedConcurrently(key string) bool {
	copyKey := formatCopyKey(key, 1)
	return layout.Manifest.Matches(copyKey) || layout.NameBinding.Matches(copyKey)
}
