package objectstore_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

const (
	targetKey = "tenants/a/snapshots/000001"
	otherKey  = "tenants/a/manifest.0"
)

// simulatedBucket is an in-process emulator with profile s3 that holds otherKey and targetKey.
type simulatedBucket struct {
	*emulator.InProcessServer
	client *objectstore.Client
	target chain.ObjectRef
}

func runOnSimulatedBucket(t *testing.T, name string, test func(*testing.T, simulatedBucket)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			server := emulatortest.StartInProcess(t, emulator.InProcessOptions{})
			client, data := emulatortest.OpenInProcessClient(t, server, objectstore.Options{}), generateBytes(1000)
			putObject(t, client, otherKey, data)
			putObject(t, client, targetKey, data)
			test(t, simulatedBucket{server, client, chain.NewObjectRef(targetKey, data)})
		})
	})
}

func requireUnreadable(t *testing.T, err error, code failure.Code, key string) {
	t.Helper()
	require.ErrorIs(t, err, objectstore.ErrUnreadable)
	require.Equal(t, code, failure.CodeOf(err))
	require.Equal(t, key, failure.From(err).Key)
}

func TestObjectThatAlwaysFailsIsDamageAndNoOutage(t *testing.T) {
	for _, action := range []string{emulator.DamageUnavailable, emulator.DamageCutBody, emulator.DamageArchive} {
		runOnSimulatedBucket(t, action, func(t *testing.T, bucket simulatedBucket) {
			require.NoError(t, bucket.Damage(emulator.Damage{Key: targetKey, Action: action}))
			require.NoError(t, bucket.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Probability: new(0.02)}))
			go func() {
				for t.Context().Err() == nil {
					assert.True(t, bucket.client.IsHealthy())
					select {
					case <-time.After(50 * time.Millisecond):
					case <-t.Context().Done():
					}
				}
			}()
			for _, label := range []string{"first", "repeated"} {
				start := time.Now()
				_, err := objectstore.GetVerified(t.Context(), bucket.client, bucket.target)
				requireUnreadable(t, err, failure.ObjectCorrupt, targetKey)
				stats, err := bucket.ReadStats()
				require.NoError(t, err)
				t.Logf("%s verdict after %s; in total %d GETs, random faults %v", label, time.Since(start), stats.Requests["GET"], stats.Faults)
			}
			acceptAny := func([]byte) error { return nil }
			err := objectstore.ReadRangeVerified(t.Context(), bucket.client, targetKey, 10, make([]byte, 10), acceptAny)
			requireUnreadable(t, err, failure.ObjectCorrupt, targetKey)
			// A caller that replaces invalid objects must not be told that this one is invalid.
			_, err = objectstore.GetValidated(t.Context(), bucket.client, targetKey, acceptAny)
			requireUnreadable(t, err, failure.Unavailable, targetKey)

			require.NoError(t, bucket.Damage(emulator.Damage{Key: targetKey, Action: emulator.DamageMakeReadable}))
			_, err = objectstore.GetVerified(t.Context(), bucket.client, bucket.target)
			require.NoError(t, err)
		})
	}
}

func TestOtherPermanentFailuresOfOneKeyAreDamage(t *testing.T) {
	for _, fault := range []emulator.Fault{emulator.FaultUnavailable, emulator.FaultAbort, emulator.FaultTimeout} {
		runOnSimulatedBucket(t, string(fault), func(t *testing.T, bucket simulatedBucket) {
			require.NoError(t, bucket.SetFaults(1, emulator.Rule{Fault: fault, KeyContains: targetKey}))
			_, err := objectstore.GetVerified(t.Context(), bucket.client, bucket.target)
			requireUnreadable(t, err, failure.ObjectCorrupt, targetKey)
			etag, err := objectstore.ReadETag(t.Context(), bucket.client, targetKey)
			require.NoError(t, err)
			assert.Equal(t, objectstore.UnknownETag, etag)
		})
	}
}

func TestCallsWithShortTimeoutsReachAVerdictTogether(t *testing.T) {
	runOnSimulatedBucket(t, "", func(t *testing.T, bucket simulatedBucket) {
		require.NoError(t, bucket.Damage(emulator.Damage{Key: targetKey, Action: emulator.DamageUnavailable}))
		var err error
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = bucket.client.Get(ctx, targetKey)
			cancel()
		}
		requireUnreadable(t, err, failure.Unavailable, targetKey)
	})
}

func TestUnreadableObjectsLeaveTheRetryBudgetToOtherReads(t *testing.T) {
	runOnSimulatedBucket(t, "", func(t *testing.T, bucket simulatedBucket) {
		var keys []string
		for index := range 100 {
			keys = append(keys, fmt.Sprintf("%s-%03d", targetKey, index))
			putObject(t, bucket.client, keys[index], []byte("content"))
			require.NoError(t, bucket.Damage(emulator.Damage{Key: keys[index], Action: emulator.DamageUnavailable}))
		}
		_, err := bucket.client.Get(t.Context(), otherKey)
		require.NoError(t, err)
		var reads sync.WaitGroup
		for _, key := range keys {
			reads.Go(func() {
				_, err := bucket.client.Get(t.Context(), key)
				assert.ErrorIs(t, err, objectstore.ErrUnreadable)
			})
		}
		reads.Wait()
		// Time alone would have paid for about 100 retries.
		assert.Greater(t, bucket.client.Stats().Retries, int64(1500))
	})
}

func TestFailuresOfTheStoreAreNeverDamage(t *testing.T) {
	plans := map[string][]emulator.Rule{
		"outage":          {{Fault: emulator.FaultUnavailable}},
		"silent outage":   {{Fault: emulator.FaultTimeout}},
		"broken network":  {{Fault: emulator.FaultAbort}},
		"prefix":          {{Fault: emulator.FaultUnavailable, KeyContains: "/snapshots/"}},
		"silent prefix":   {{Fault: emulator.FaultTimeout, KeyContains: "/snapshots/"}},
		"part of a name":  {{Fault: emulator.FaultUnavailable, KeyContains: "/snapshots/0000"}},
		"GET":             {{Fault: emulator.FaultUnavailable, Method: objectstore.MethodGet}},
		"HEAD":            {{Fault: emulator.FaultUnavailable, Method: objectstore.MethodHead}},
		"slow":            {{Fault: emulator.FaultSlowStream, DelayMilliseconds: 12_000}},
		"existing object": {{Fault: emulator.FaultUnavailable, KeyContains: targetKey}, {Fault: emulator.FaultUnavailable, KeyContains: otherKey}},
	}
	for _, probability := range []float64{0.3, 0.5, 0.7, 0.9} {
		plans[fmt.Sprint("random ", probability)] = []emulator.Rule{
			{Fault: emulator.FaultUnavailable, Probability: &probability, KeyContains: "/snapshots/"},
		}
	}
	for name, rules := range plans {
		runOnSimulatedBucket(t, name, func(t *testing.T, bucket simulatedBucket) {
			require.NoError(t, bucket.SetFaults(1, rules...))
			for end := time.Now().Add(time.Minute); time.Now().Before(end); {
				_, getErr := objectstore.GetVerified(t.Context(), bucket.client, bucket.target)
				_, headErr := bucket.client.Head(t.Context(), targetKey)
				for _, err := range []error{getErr, headErr} {
					require.NotErrorIs(t, err, objectstore.ErrUnreadable)
					require.Contains(t, []failure.Code{"", failure.Unavailable}, failure.CodeOf(err))
				}
			}
		})
	}
}

func TestShortBurstOfErrorsOnOneKeyIsNotDamage(t *testing.T) {
	runOnSimulatedBucket(t, "", func(t *testing.T, bucket simulatedBucket) {
		require.NoError(t, bucket.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, KeyContains: targetKey}))
		time.AfterFunc(2900*time.Millisecond, func() { assert.NoError(t, bucket.SetFaults(1)) })
		var reads sync.WaitGroup
		for range 16 {
			reads.Go(func() {
				_, err := objectstore.GetVerified(t.Context(), bucket.client, bucket.target)
				assert.NoError(t, err)
			})
		}
		reads.Wait()
	})
}

func TestUnconditionalPutReplacesAnUnreadableObject(t *testing.T) {
	runOnSimulatedBucket(t, "", func(t *testing.T, bucket simulatedBucket) {
		require.NoError(t, bucket.Damage(emulator.Damage{Key: targetKey, Action: emulator.DamageUnavailable}))
		_, err := bucket.client.Put(t.Context(), targetKey, []byte("refused"), objectstore.PutOptions{IfAbsent: true})
		require.Error(t, err)
		putObject(t, bucket.client, targetKey, []byte("replaced"))
		requireContent(t, bucket.client, targetKey, []byte("replaced"))
	})
}
