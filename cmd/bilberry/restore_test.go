package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// storeSyntheticBackup stores history as the tenant "shop" and returns the key of its segment.
func storeSyntheticBackup(t *testing.T, store objectstore.Store, history *historytest.History) string {
	tenant, base := chain.NewTenantID(), history.GetState(0)
	uploaded, err := snapshot.Upload(t.Context(), store, tenant, "root", base, snapshot.Options{})
	require.NoError(t, err)
	ref, err := segmentstore.Upload(t.Context(), store, tenant, history.ReadRecords(0, history.GetHead().Txid), segmentstore.UploadOptions{})
	require.NoError(t, err)
	_, err = catalog.CreateManifest(t.Context(), store, &manifest.Manifest{
		Tenant: tenant, Name: "shop", PageSize: base.PageSize(), Compacted: ref.Last,
		Generations: []manifest.Generation{{ID: "root", Base: base.Position(), Snapshot: &uploaded, Segments: []segment.Ref{ref}}},
	})
	require.NoError(t, err)
	require.NoError(t, catalog.BindName(t.Context(), store, "shop", tenant))
	return ref.Objects[0].Key
}

func TestRestoreCommandIsExactOrNamesTheBucketKey(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ACCESS_KEY_ID", emulatortest.Credentials.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", emulatortest.Credentials.SecretAccessKey)
	emulated, history := emulatortest.Start(t, emulator.ProfileNone, 1), historytest.New(1, 4096, 20)
	history.CommitRandom(10)
	store, output := emulated.OpenClient(t, objectstore.Options{}), filepath.Join(t.TempDir(), "shop.db")
	key := storeSyntheticBackup(t, store, history)
	runJSONCommand := func(expectedExitCode int, arguments ...string) (printed map[string]any) {
		var text bytes.Buffer
		root := newRootCommand()
		root.SetOut(&text)
		root.SetErr(&text)
		exitCode := executeCommand(t.Context(), root, append(arguments, "--store", emulated.URL, "--json"))
		require.Equal(t, expectedExitCode, exitCode, text.String())
		require.NoError(t, json.Unmarshal(text.Bytes(), &printed))
		return printed
	}

	emulated.SetFaults(t, emulator.Rule{Fault: emulator.FaultCorruptRead, Probability: new(0.3)})
	runJSONCommand(0, "restore", "shop", "--output", output, "--txid", "3")
	runJSONCommand(exitCodes[failure.Conflict], "restore", "shop", "--output", output, "--txid", "7")
	receipt := runJSONCommand(0, "restore", "shop", "--output", output, "--txid", "7", "--force")
	require.EqualValues(t, 7, receipt["txid"])
	require.Equal(t, history.GetState(7).Position().Time.String(), receipt["timestamp"])
	require.Equal(t, history.GetState(7).Position().Checksum.String(), receipt["checksum"])
	require.Contains(t, receipt["objects"], map[string]any{"key": store.BucketKey(key), "kind": "segment"})
	actual, err := os.ReadFile(output)
	require.NoError(t, err)
	require.Equal(t, history.GetState(7).Bytes(), actual)
	require.Equal(t, "segment", runJSONCommand(0, "inspect", store.BucketKey(key))["kind"])

	require.NoError(t, os.Remove(output))
	require.NoError(t, store.Delete(t.Context(), key))
	reported := runJSONCommand(exitCodes[failure.ObjectMissing], "restore", "shop", "--output", output, "--txid", "10")
	require.Equal(t, store.BucketKey(key), reported["key"])
	require.Contains(t, reported["message"], "object "+store.BucketKey(key)+" is missing")
	require.NoFileExists(t, output)
}
