package objectstore

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// concurrencyStore records the most reads that were in progress at once.
type concurrencyStore struct {
	Store
	mutex           sync.Mutex
	count, maxCount int
}

func (s *concurrencyStore) addToCount(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count += delta
	s.maxCount = max(s.maxCount, s.count)
}

func (s *concurrencyStore) Get(context.Context, string) (Object, error) {
	s.addToCount(1)
	defer s.addToCount(-1)
	time.Sleep(30 * time.Millisecond)
	return Object{}, nil
}

func TestReadLimitEndsOnlyUnderALongBacklog(t *testing.T) {
	for readCount, expectedMaxCount := range map[int]int{32: 6, 154: 106} {
		synctest.Test(t, func(t *testing.T) {
			counted := &concurrencyStore{}
			store := LimitReads(counted, 6, 250*time.Millisecond)
			var reads sync.WaitGroup
			for range readCount {
				reads.Go(func() { _, _ = store.Get(t.Context(), "key") })
			}
			reads.Wait()
			require.Equal(t, expectedMaxCount, counted.maxCount)
		})
	}
}
