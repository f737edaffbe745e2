package objectstore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestRetryOfALargeBodyTakesMoreTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countRetries := func(byteCount int64) (count int) {
			for budget := new(retryBudget); budget.takeTokens(byteCount, false); {
				count++
			}
			return count
		}
		assert.Equal(t, maxRetryTokens, countRetries(1000))
		assert.Equal(t, maxRetryTokens/maxTokensPerRetry, countRetries(64<<20))
	})
}
