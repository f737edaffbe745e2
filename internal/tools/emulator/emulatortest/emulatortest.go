// Package emulatortest runs emulators inside a test process.
package emulatortest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// Credentials are accepted by every emulator that Start returns.
var Credentials = emulator.Credentials{AccessKeyID: "test", SecretAccessKey: "test-secret"}

// Store is a running emulated store.
type Store struct {
	URL     string
	Control *emulator.Client
}

// Start runs shardCount emulators with profile until the test ends.
func Start(t testing.TB, profile string, shardCount int) *Store {
	t.Helper()
	var endpoints []string
	for range shardCount {
		server, err := emulator.Start(emulator.Options{Directory: t.TempDir(), Profile: profile, Credentials: Credentials})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		endpoints = append(endpoints, server.Endpoint())
	}
	return &Store{URL: emulator.FormatStoreURL("bucket/prefix", endpoints...), Control: &emulator.Client{Endpoints: endpoints}}
}

// OpenClient returns a client of the store. It sets the credentials and SkipChecksumCheck in options.
func (s *Store) OpenClient(t testing.TB, options objectstore.Options) *objectstore.Client {
	t.Helper()
	options.SkipChecksumCheck = true
	options.AccessKeyID, options.SecretAccessKey = Credentials.AccessKeyID, Credentials.SecretAccessKey
	client, err := objectstore.Open(t.Context(), s.URL, options)
	require.NoError(t, err)
	return client
}

// SetFaults replaces the fault rules, with a fixed seed.
func (s *Store) SetFaults(t testing.TB, rules ...emulator.Rule) {
	t.Helper()
	require.NoError(t, s.Control.SetFaults(t.Context(), 1, rules...))
}

// ReadStats returns the statistics of all shards.
func (s *Store) ReadStats(t testing.TB) emulator.Stats {
	t.Helper()
	stats, err := s.Control.ReadStats(t.Context())
	require.NoError(t, err)
	return stats
}

// InProcessBucketAndPrefix is the location of the clients that OpenInProcessClient returns.
const InProcessBucketAndPrefix = "bucket"

// StartInProcess runs an emulator without sockets until the test ends. It works under testing/synctest.
func StartInProcess(t testing.TB, options emulator.InProcessOptions) *emulator.InProcessServer {
	t.Helper()
	server, err := emulator.NewInProcess(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

// OpenInProcessClient returns a client of server that has no prefix, so its keys are those of emulator.Damage.
// It sets the credentials and the transport in options.
func OpenInProcessClient(t testing.TB, server *emulator.InProcessServer, options objectstore.Options) *objectstore.Client {
	t.Helper()
	options.Transport = server.NewTransport("")
	store := Store{URL: emulator.FormatStoreURL(InProcessBucketAndPrefix, server.Endpoint())}
	return store.OpenClient(t, options)
}
