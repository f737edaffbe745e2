package fault

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPartitionsBlockTheirLinks(t *testing.T) {
	for name, expected := range map[string][]link{
		nameIsolate:  {{2, 0}, {2, 1}, {0, 2}, {1, 2}},
		nameInbound:  {{0, 2}, {1, 2}},
		nameOutbound: {{2, 0}, {2, 1}},
		nameLink:     {{2, 0}, {0, 2}},
	} {
		assert.ElementsMatch(t, expected, listBlockedLinks(name, []int{2, 0, 1}), name)
	}
	assert.Len(t, listBlockedLinks(nameSplit, []int{0, 1, 2, 3, 4}), 2*2*3)
}

func TestBlockedLinkDelaysOneDirectionUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxies, startTime := newNetwork(nil), time.Now()
		heal := proxies.blockLinks([]link{{0, 1}})
		time.AfterFunc(time.Minute, func() { assert.NoError(t, heal()) })
		measureArrival := func(direction link) time.Duration {
			reader, writer := io.Pipe()
			go proxies.copyBytes(writer, strings.NewReader("frames"), direction)
			content, err := io.ReadAll(reader)
			require.NoError(t, err)
			assert.Equal(t, "frames", string(content))
			return time.Since(startTime)
		}
		assert.Zero(t, measureArrival(link{1, 0}))
		assert.GreaterOrEqual(t, measureArrival(link{0, 1}), time.Minute)
	})
}
