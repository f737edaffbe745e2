package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func startEmulator(t testing.TB) (*emulatortest.Store, *objectstore.Client) {
	emulated := emulatortest.Start(t, emulator.ProfileNone, 1)
	return emulated, emulated.OpenClient(t, objectstore.Options{})
}

func newEqualityCheck(expected []byte) func([]byte) error {
	return func(actual []byte) error {
		if !bytes.Equal(actual, expected) {
			return errors.New("content differs")
		}
		return nil
	}
}

func TestConfirmedPutIsWholeUnderEveryFault(t *testing.T) {
	plans := map[string][]emulator.Rule{}
	for _, fault := range emulator.ListFaults() {
		plans[string(fault)] = []emulator.Rule{{Fault: fault, Probability: new(0.25), DelayMilliseconds: 20}}
		plans["all"] = append(plans["all"], emulator.Rule{Fault: fault, Probability: new(0.06), DelayMilliseconds: 20})
	}
	putOptions := []objectstore.PutOptions{{}, {IfAbsent: true}, {HedgeAfter: time.Microsecond}, {IfAbsent: true, HedgeAfter: time.Millisecond}}
	for name, rules := range plans {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			emulated, client := startEmulator(t)
			emulated.SetFaults(t, rules...)
			contents := map[string][]byte{}
			var writers sync.WaitGroup
			for index := range 40 {
				key, data := fmt.Sprintf("object-%02d", index), generateBytes(100+index*10_000)
				contents[key] = data
				writers.Go(func() {
					buffer := bytes.Clone(data)
					_, err := client.Put(t.Context(), key, buffer, putOptions[index%len(putOptions)])
					assert.NoError(t, err)
					clear(buffer) // The race detector reports an attempt that outlives its call.
					_, err = objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(key, data))
					assert.NoError(t, err)
					assert.NoError(t, objectstore.ReadRangeVerified(t.Context(), client, key, 7, buffer[7:], newEqualityCheck(data[7:])))
					clear(buffer)
					assert.Subset(t, []string{key}, listKeys(t, client, key, ""))
				})
			}
			writers.Wait()
			require.NoError(t, objectstore.CheckRequirements(t.Context(), client))
			require.NotEmpty(t, emulated.ReadStats(t).Faults)
			emulated.SetFaults(t)
			for key, data := range contents {
				requireContent(t, client, key, data)
			}
		})
	}
}

func TestPutNeverConfirmsAnIncompleteUpload(t *testing.T) {
	for _, fault := range []emulator.Fault{emulator.FaultFalseSuccess, emulator.FaultPartial, emulator.FaultAbort} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			emulated := emulatortest.Start(t, emulator.ProfileNone, 1)
			emulated.SetFaults(t, emulator.Rule{Fault: fault, Method: objectstore.MethodPut})
			client := emulated.OpenClient(t, objectstore.Options{ProgressTimeout: 300 * time.Millisecond})
			_, err := client.Put(t.Context(), "key", generateBytes(5000), objectstore.PutOptions{IfAbsent: true})
			assert.Equal(t, failure.Unavailable, failure.CodeOf(err), err)
		})
	}
}

func TestCompareAndSwapRecognisesItsOwnLostWrite(t *testing.T) {
	emulated, client := startEmulator(t)
	etag := putObject(t, client, "key", nil)
	emulated.SetFaults(t, emulator.Rule{Fault: emulator.FaultLostResponse, Probability: new(0.5), Method: objectstore.MethodPut})
	for range 20 {
		var err error
		etag, err = client.Put(t.Context(), "key", generateBytes(32), objectstore.PutOptions{IfMatch: etag})
		require.NoError(t, err)
		_, err = client.Put(t.Context(), "key", generateBytes(32), objectstore.PutOptions{IfAbsent: true})
		require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	}
	assert.Positive(t, client.Stats().ReadBacks)
}

func TestKeepTornLeavesATruncatedObject(t *testing.T) {
	emulated, client := startEmulator(t)
	putObject(t, client, "key", []byte("con"))
	emulated.SetFaults(t, emulator.Rule{Fault: emulator.FaultUnavailable, Probability: new(0.5), Method: objectstore.MethodPut})
	for client.Stats().ReadBacks == 0 {
		_, err := client.Put(t.Context(), "key", []byte("content"), objectstore.PutOptions{IfAbsent: true, KeepTorn: true})
		require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	}
	requireContent(t, client, "key", []byte("con"))
}

func TestVerifiedReadsNameStoredDamage(t *testing.T) {
	emulated, client := startEmulator(t)
	data := generateBytes(1000)
	for action, expectedCode := range map[string]failure.Code{
		emulator.DamageDelete: failure.ObjectMissing, emulator.DamageTruncate: failure.ObjectCorrupt, emulator.DamageFlip: failure.ObjectCorrupt,
	} {
		putObject(t, client, action, data)
		require.NoError(t, emulated.Control.Damage(t.Context(), emulator.Damage{Key: client.BucketKey(action), Action: action}))
		_, getErr := objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(action, data))
		rangeErr := objectstore.ReadRangeVerified(t.Context(), client, action, 400, make([]byte, 200), newEqualityCheck(data[400:600]))
		for _, err := range []error{getErr, rangeErr} {
			require.Equal(t, expectedCode, failure.CodeOf(err), action)
			assert.Equal(t, action, failure.From(err).Key)
		}
	}
}

func TestCorruptionInTransitIsNotDamage(t *testing.T) {
	emulated, client := startEmulator(t)
	data := generateBytes(100)
	putObject(t, client, "key", data)
	emulated.SetFaults(t, emulator.Rule{Fault: emulator.FaultCorruptRead})
	_, err := objectstore.GetVerified(t.Context(), client, chain.NewObjectRef("key", data))
	assert.Equal(t, failure.Unavailable, failure.CodeOf(err))
}
