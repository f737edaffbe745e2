// Package mirror_test tests `store mirror` and `cluster recover` with real processes on two stores.
package mirror_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

const (
	waitTimeout = 3 * time.Minute
	// tokenKey is configured in the original and the recovered cluster, as an operator would.
	tokenKey = "mirror-test-token-key-0123456789abcdef0123456789abcdef"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// state identifies the bytes of a live database, which have passed through no backup.
type state struct {
	adminapi.Receipt
	hash [sha256.Size]byte
}

// fixture is a cluster, a second store with other credentials, and every state that the tenants have had.
type fixture struct {
	*devcluster.Cluster
	t      testing.TB
	admin  *client.Client
	target devcluster.StoreInfo
	// targetControl is nil for an external store.
	targetControl *emulatortest.Store

	mutex     sync.Mutex
	histories map[chain.TenantID][]state
}

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Parallel()
	control := emulatortest.Start(t, cmp.Or(options.StoreProfile, emulator.ProfileNone), 1)
	f := startFixtureWithTarget(t, options, devcluster.StoreInfo{URL: control.URL, Credentials: emulatortest.Credentials})
	f.targetControl = control
	return f
}

// startStores returns count stores. They are emulators with profile, unless BILBERRY_TEST_SOURCE_S3_URL is set: the first
// is then under that URL and the others under BILBERRY_TEST_S3_URL, with the same credentials. `.ci/with-stores` sets both.
func startStores(t testing.TB, profile string, count int) (stores []devcluster.StoreInfo) {
	for index := range count {
		switch sourceURL := os.Getenv("BILBERRY_TEST_SOURCE_S3_URL"); {
		case sourceURL == "":
			stores = append(stores, devcluster.StoreInfo{URL: emulatortest.Start(t, profile, 1).URL, Credentials: emulatortest.Credentials})
		case index == 0:
			stores = append(stores, clustertest.ReservePrefix(t, sourceURL))
		default:
			stores = append(stores, clustertest.ReserveExternalStore(t))
		}
	}
	return stores
}

// startPortableFixture is startFixture for a test that controls neither store, and so also runs on external ones.
func startPortableFixture(t testing.TB, options devcluster.Options) *fixture {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	stores := startStores(t, cmp.Or(options.StoreProfile, emulator.ProfileNone), 2)
	options.StoreURL, options.StoreCredentials = stores[0].URL, stores[0].Credentials
	return startFixtureWithTarget(t, options, stores[1])
}

func startFixtureWithTarget(t testing.TB, options devcluster.Options, target devcluster.StoreInfo) *fixture {
	f := &fixture{t: t, target: target, histories: map[chain.TenantID][]state{}}
	f.startCluster(options)
	return f
}

func (f *fixture) startCluster(options devcluster.Options) {
	settings := map[string]string{}
	maps.Copy(settings, options.Settings)
	options.Settings, options.Environment = settings, []string{"BILBERRY_TOKEN_KEYS=" + tokenKey}
	f.Cluster = clustertest.Start(f.t, options)
	f.admin = client.New(f.Nodes[0].URL, f.Info.AdminToken, client.Options{})
}

func (f *fixture) openSource() *objectstore.Client { return clustertest.OpenStore(f.t, f.Info.Store) }

func (f *fixture) openTarget() *objectstore.Client { return clustertest.OpenStore(f.t, f.target) }

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) { assert.NoError(collect, check()) }, waitTimeout, 50*time.Millisecond)
}

// requireSuccess takes the results of a client call.
func (f *fixture) requireSuccess(_ any, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

// newCommand returns a command that has the credentials of store, and those of the target for --to and --from.
func (f *fixture) newCommand(store devcluster.StoreInfo, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), clustertest.BuildBinary(f.t), append(arguments, "--store", store.URL, "--json")...)
	command.Dir = f.t.TempDir()
	command.Env = slices.Concat(os.Environ(), store.ListEnvironment(), []string{
		"AWS_EC2_METADATA_DISABLED=true",
		"BILBERRY_TO_ACCESS_KEY_ID=" + f.target.AccessKeyID, "BILBERRY_TO_SECRET_ACCESS_KEY=" + f.target.SecretAccessKey,
		"BILBERRY_FROM_ACCESS_KEY_ID=" + f.target.AccessKeyID, "BILBERRY_FROM_SECRET_ACCESS_KEY=" + f.target.SecretAccessKey,
	})
	return command
}

// runCommand decodes the standard output of command into result, also if it fails.
func runCommand(command *exec.Cmd, result any) error {
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if err == nil || stdout.Len() > 0 {
		err = errors.Join(err, json.Unmarshal(stdout.Bytes(), result))
	}
	lines := bytes.Split(bytes.TrimSpace(stderr.Bytes()), []byte("\n"))
	if coded := new(failure.Error); err != nil && json.Unmarshal(lines[len(lines)-1], coded) == nil {
		return coded
	} else if err != nil {
		return fmt.Errorf("%w: %s", err, stderr.String())
	}
	return nil
}

func (f *fixture) newMirrorCommand(arguments ...string) *exec.Cmd {
	return f.newCommand(f.Info.Store, append([]string{"store", "mirror", "--to", f.target.URL}, arguments...)...)
}

func (f *fixture) tryMirrorOnce(arguments ...string) (report mirror.Report, err error) {
	err = runCommand(f.newMirrorCommand(append(arguments, "--once")...), &report)
	return report, err
}

func (f *fixture) mirrorOnce(arguments ...string) mirror.Report {
	f.t.Helper()
	report, err := f.tryMirrorOnce(arguments...)
	require.NoError(f.t, err, "%+v", report)
	return report
}

// startProcess runs command until it ends or the test does.
func (f *fixture) startProcess(command *exec.Cmd) (waitForExit func() error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	require.NoError(f.t, command.Start())
	waitForExit = sync.OnceValue(command.Wait)
	f.t.Cleanup(func() {
		if _ = waitForExit(); f.t.Failed() {
			f.t.Logf("standard error of %q:\n%s", command.Args[1:3], stderr.String())
		}
	})
	return waitForExit
}

// recordState adds the live database of name, which has one writer, to its history.
func (f *fixture) recordState(name string) (current state, err error) {
	status, err := f.admin.GetStatus(f.t.Context(), name)
	if err != nil {
		return current, err
	}
	hasher := sha256.New()
	if current.Receipt, err = f.admin.ExportTenant(f.t.Context(), name, hasher); err != nil {
		return current, err
	}
	hasher.Sum(current.hash[:0])
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.histories[status.ID] = slices.Compact(append(f.histories[status.ID], current))
	return current, nil
}

func (f *fixture) tryCommit(name, sql string) (state, error) {
	if _, err := f.admin.ExecuteSQL(f.t.Context(), name, sql); err != nil {
		return state{}, err
	}
	return f.recordState(name)
}

const insertStatement = "INSERT INTO items VALUES (randomblob(500))"

func (f *fixture) insertRows(name string, count int) (last state) {
	f.t.Helper()
	for range count {
		var err error
		last, err = f.tryCommit(name, insertStatement)
		require.NoError(f.t, err)
	}
	return last
}

func (f *fixture) tryCreateTenant(name string) (chain.TenantID, error) {
	status, err := f.admin.CreateTenant(f.t.Context(), name, adminapi.CreateRequest{})
	if err == nil {
		_, err = f.recordState(name)
	}
	if err == nil {
		_, err = f.tryCommit(name, "CREATE TABLE items(payload)")
	}
	return status.ID, err
}

// createTenant makes a tenant whose txid 1 creates the table items.
func (f *fixture) createTenant(name string) chain.TenantID {
	f.t.Helper()
	id, err := f.tryCreateTenant(name)
	require.NoError(f.t, err)
	return id
}

// forkTenant makes a permanent fork of the latest point, or a shared one if lifetime is not empty.
func (f *fixture) forkTenant(source, name, lifetime string) chain.TenantID {
	f.t.Helper()
	result, err := f.admin.ForkTenantWithExpiry(f.t.Context(), source, name, chain.Point{}, lifetime)
	require.NoError(f.t, err)
	f.requireSuccess(f.recordState(name))
	return result.ID
}

func (f *fixture) compactTenants(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.requireSuccess(f.admin.SyncTenant(f.t.Context(), name))
		f.requireSuccess(f.admin.CompactTenant(f.t.Context(), name))
	}
}

// restoreFrom runs `bilberry restore`.
func (f *fixture) restoreFrom(store devcluster.StoreInfo, name string, arguments ...string) (restored state, _ error) {
	path := filepath.Join(f.t.TempDir(), "restored.sqlite")
	defer os.Remove(path)
	if err := runCommand(f.newCommand(store, append([]string{"restore", name, "--output", path}, arguments...)...), &restored.Receipt); err != nil {
		return restored, err
	}
	content, err := os.ReadFile(path)
	restored.hash = sha256.Sum256(content)
	return restored, err
}

// requireRestore restores from the target.
func (f *fixture) requireRestore(expected state, name string, arguments ...string) {
	f.t.Helper()
	restored, err := f.restoreFrom(f.target, name, arguments...)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, restored)
}

func formatID(id chain.TenantID) string { return "id:" + id.String() }

func selectTxid(expected state) []string { return []string{"--txid", fmt.Sprint(expected.Txid)} }

func selectTime(limit time.Time) []string {
	return []string{"--timestamp", limit.Format(time.RFC3339Nano)}
}

// listETags returns the content of store, as the ETag of each key.
func (f *fixture) listETags(store objectstore.Store, prefix string) map[string]string {
	etags := map[string]string{}
	for object, err := range store.List(f.t.Context(), prefix, "") {
		require.NoError(f.t, err)
		etags[object.Key] = object.ETag
	}
	return etags
}

func requireCode(t testing.TB, expected failure.Code, err error) {
	t.Helper()
	require.Equal(t, expected, failure.CodeOf(err), "error: %v", err)
}

// checkAnyDeleted returns nil if current lacks a key of previous.
func checkAnyDeleted(previous, current map[string]string) error {
	for key := range previous {
		if current[key] == "" {
			return nil
		}
	}
	return fmt.Errorf("all %d objects remain", len(previous))
}

func (f *fixture) waitForPinCount(store objectstore.Store, id chain.TenantID, expected int) {
	f.t.Helper()
	f.waitUntil(func() error {
		stored, err := catalog.ReadManifest(f.t.Context(), store, id)
		if err == nil && len(stored.Manifest.Pins) != expected {
			return fmt.Errorf("the pins are %+v, expected %d", stored.Manifest.Pins, expected)
		}
		return err
	})
}
