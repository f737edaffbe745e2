package emulator_test

import (
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestInProcessServerKeepsObjectsExactUnderEveryFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := emulatortest.StartInProcess(t, emulator.InProcessOptions{Seed: 1})
		client := emulatortest.OpenInProcessClient(t, server, objectstore.Options{
			OnServerTime: func(sent, received, serverTime time.Time) {
				assert.WithinRange(t, serverTime, sent.Truncate(time.Second), received)
			},
		})
		var rules []emulator.Rule
		for _, fault := range emulator.ListFaults() {
			rules = append(rules, emulator.Rule{Fault: fault, Probability: new(0.04)})
		}
		require.NoError(t, server.SetFaults(1, rules...))
		const objectCount = 200
		for index := range objectCount {
			key := "objects/" + strconv.Itoa(index)
			_, err := client.Put(t.Context(), key, []byte(key), objectstore.PutOptions{})
			require.NoError(t, err)
			require.NoError(t, client.ReadRange(t.Context(), key, 1, make([]byte, 3)))
			for _, err := range client.List(t.Context(), key, "") {
				require.NoError(t, err)
			}
		}
		clone := server.CloneContents(emulatortest.InProcessBucketAndPrefix)
		require.Len(t, clone.Keys(), objectCount)
		for _, key := range clone.Keys() {
			object, err := clone.Get(t.Context(), key)
			require.NoError(t, err)
			assert.Equal(t, key, string(object.Data))
		}
		stats, err := server.ReadStats()
		require.NoError(t, err)
		assert.Len(t, stats.Faults, len(rules))
		assert.EqualValues(t, objectCount, stats.ObjectCount)
	})
}

func TestHooksSeeRequestsAndTheStateBeforeEachReplacement(t *testing.T) {
	var server *emulator.InProcessServer
	var methods, replacedContents []string
	var events []emulator.ReplaceEvent
	server = emulatortest.StartInProcess(t, emulator.InProcessOptions{Profile: emulator.ProfileNone, Hooks: emulator.Hooks{
		OnRequest: func(event emulator.RequestEvent) { methods = append(methods, event.Method) },
		BeforeReplace: func(event emulator.ReplaceEvent) {
			object, err := server.CloneContents(emulatortest.InProcessBucketAndPrefix).Get(t.Context(), event.Key)
			assert.NoError(t, err)
			events, replacedContents = append(events, event), append(replacedContents, string(object.Data))
		},
	}})
	client := emulatortest.OpenInProcessClient(t, server, objectstore.Options{ClientID: "node"})
	etag, err := client.Put(t.Context(), "key", []byte("first"), objectstore.PutOptions{IfAbsent: true})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "key", []byte("refused"), objectstore.PutOptions{IfAbsent: true})
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	_, err = client.Put(t.Context(), "key", []byte("second"), objectstore.PutOptions{IfMatch: etag})
	require.NoError(t, err)
	require.NoError(t, client.Delete(t.Context(), "key", "absent"))
	assert.Equal(t, []string{"PUT", "PUT", "PUT", "DELETE"}, methods)
	assert.Equal(t, []string{"first", "second"}, replacedContents)
	assert.Equal(t, []emulator.ReplaceEvent{
		{Client: "node", Key: "key", NewContent: []byte("second")}, {Client: "node", Key: "key", IsDelete: true},
	}, events)
}

func TestReadFailureLastsUntilItIsClearedOrOverwritten(t *testing.T) {
	for action, expectedStatus := range map[string]int{
		emulator.DamageUnavailable: http.StatusServiceUnavailable,
		emulator.DamageArchive:     http.StatusForbidden,
		emulator.DamageCutBody:     http.StatusOK,
	} {
		t.Run(action, func(t *testing.T) {
			server := emulatortest.StartInProcess(t, emulator.InProcessOptions{Profile: emulator.ProfileNone})
			client := emulatortest.OpenInProcessClient(t, server, objectstore.Options{})
			readObject := func() (status int, isExact bool) {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.Endpoint()+"/bucket/key", nil)
				require.NoError(t, err)
				response, err := server.NewTransport("").RoundTrip(request)
				require.NoError(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				return response.StatusCode, err == nil && string(body) == "content"
			}
			etag, err := client.Put(t.Context(), "key", []byte("content"), objectstore.PutOptions{})
			require.NoError(t, err)
			for _, clearFailure := range []func() error{
				func() error { return server.Damage(emulator.Damage{Key: "key", Action: emulator.DamageMakeReadable}) },
				func() error {
					_, err := client.Put(t.Context(), "key", []byte("content"), objectstore.PutOptions{IfMatch: etag})
					return err
				},
			} {
				require.NoError(t, server.Damage(emulator.Damage{Key: "key", Action: action}))
				status, isExact := readObject()
				assert.Equal(t, expectedStatus, status)
				assert.False(t, isExact)
				assert.Empty(t, server.CloneContents("bucket").Keys())
				assert.Len(t, server.CloneAllContents("bucket").Keys(), 1)
				require.NoError(t, clearFailure())
				_, isExact = readObject()
				assert.True(t, isExact)
			}
		})
	}
}

// BenchmarkInProcessRequest measures the processor time of a small GET, in the client and the emulator.
func BenchmarkInProcessRequest(b *testing.B) {
	server := emulatortest.StartInProcess(b, emulator.InProcessOptions{Profile: emulator.ProfileNone})
	client := emulatortest.OpenInProcessClient(b, server, objectstore.Options{})
	_, err := client.Put(b.Context(), "key", make([]byte, 4096), objectstore.PutOptions{})
	require.NoError(b, err)
	for b.Loop() {
		_, err := client.Get(b.Context(), "key")
		require.NoError(b, err)
	}
}
