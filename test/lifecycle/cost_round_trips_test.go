package lifecycle_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// roundGap exceeds the local work between two requests of one round, on a store without latency.
const roundGap = 60 * time.Millisecond

// listRounds returns "write" or "read" for each serial round of store requests that operation waits for.
// It holds all responses for roundGap from the first, and ignores the periodic requests of the nodes.
// A PUT whose key contains one of backgroundParts gets no response until operation has returned.
func (f *fixture) listRounds(operation func(), backgroundParts ...string) []string {
	var rounds []string
	returned := make(chan struct{})
	defer close(returned)
	time.Sleep(time.Minute) // The jobs of earlier operations end.
	var mutex sync.Mutex
	var timer *time.Timer
	kind, released := "read", make(chan struct{})
	endRound := func() {
		mutex.Lock()
		defer mutex.Unlock()
		close(released)
		rounds, kind, released, timer = append(rounds, kind), "read", make(chan struct{}), nil
	}
	isPeriodic := regexp.MustCompile(`^($|streams/|nodes/|cluster\.)`).MatchString
	f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
		if isPeriodic(key) {
			return
		}
		if method == http.MethodPut && slices.ContainsFunc(backgroundParts, func(part string) bool { return strings.Contains(key, part) }) {
			<-returned
			return
		}
		mutex.Lock()
		if method == http.MethodPut {
			kind = "write"
		}
		if timer == nil {
			timer = time.AfterFunc(roundGap, endRound)
		}
		roundEnded := released
		mutex.Unlock()
		<-roundEnded
	})))
	defer f.hook.Store(nil)
	operation()
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(rounds)
}

func TestCreationAndForkAnswerAfterTwoRoundsOfPuts(t *testing.T) {
	runWithOptions(t, cluster.Options{Settings: config.Default(), StoreProfile: emulator.ProfileNone}, func(f *fixture) {
		f.createForkSource()
		// The check of the name, the manifest, the binding, and the confirmation of the bucket.
		expected := []string{"read", "write", "write", "read"}
		assert.Equal(f.t, expected, f.listRounds(func() { f.createEmptyTenant("empty") }))
		for _, expiresIn := range []string{"", "1h"} {
			assert.Equal(f.t, expected, f.listRounds(func() {
				f.requireSuccess(f.admin.ForkTenantWithExpiry(f.ctx, name, "copy"+expiresIn, chain.AtTxid(4), expiresIn))
			}), "expires_in %q", expiresIn)
		}
	})
}
