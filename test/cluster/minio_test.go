package cluster_test

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// minIOServer is a MinIO process with one drive, whose files a test may damage.
type minIOServer struct {
	devcluster.StoreInfo
	bucketDirectory string
}

// startMinIO skips the test if minio is not in PATH.
func startMinIO(t *testing.T, environment ...string) minIOServer {
	return startMinIOInRegion(t, "us-east-1", environment...)
}

func startMinIOInRegion(t *testing.T, region string, environment ...string) minIOServer {
	t.Helper()
	binary, err := exec.LookPath("minio")
	if err != nil {
		t.Skip("minio is not in PATH")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := listener.Addr().String(), t.TempDir()
	require.NoError(t, listener.Close())
	server := minIOServer{bucketDirectory: filepath.Join(directory, "bucket"), StoreInfo: devcluster.StoreInfo{
		URL:         emulator.FormatStoreURL("bucket/prefix", "http://"+address) + "&region=" + region,
		Credentials: emulator.Credentials{AccessKeyID: "bilberry", SecretAccessKey: "bilberry-secret"},
	}}
	require.NoError(t, os.Mkdir(server.bucketDirectory, 0o700))

	command := exec.CommandContext(t.Context(), binary, "server", directory, "--address", address, "--certs-dir", t.TempDir())
	command.Env = append(os.Environ(), "MINIO_ROOT_USER="+server.AccessKeyID, "MINIO_ROOT_PASSWORD="+server.SecretAccessKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_SITE_REGION="+region)
	command.Env = append(command.Env, environment...)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	store := clustertest.OpenStore(t, server.StoreInfo)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := store.Put(t.Context(), "ready", nil, objectstore.PutOptions{})
		assert.NoError(collect, err)
		// MinIO accepts every region until it has loaded its settings.
		response, err := http.Head("http://" + address + "/bucket")
		require.NoError(collect, err)
		assert.NoError(collect, response.Body.Close())
		assert.Equal(collect, region, response.Header.Get("X-Amz-Bucket-Region"))
	}, waitTimeout, 100*time.Millisecond)
	return server
}

// flipContentBit damages the object's data, which for a small object is at the end of its metadata file.
func (s minIOServer) flipContentBit(t *testing.T, bucketKey string) {
	partPaths, err := filepath.Glob(filepath.Join(s.bucketDirectory, bucketKey, "*", "part.1"))
	require.NoError(t, err)
	if len(partPaths) > 0 {
		flipFileBit(t, partPaths[0], func(size int) int { return size / 2 })
	} else {
		flipFileBit(t, filepath.Join(s.bucketDirectory, bucketKey, "xl.meta"), func(size int) int { return size - 10 })
	}
}

// flipMetadataBit makes MinIO fail HEAD, DELETE and conditional PUT of the object as well.
func (s minIOServer) flipMetadataBit(t *testing.T, bucketKey string) {
	flipFileBit(t, filepath.Join(s.bucketDirectory, bucketKey, "xl.meta"), func(int) int { return 150 })
}

func flipFileBit(t *testing.T, path string, selectOffset func(size int) int) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[selectOffset(len(content))] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestWrongRegionOnMinIONamesTheRightOne(t *testing.T) {
	t.Parallel()
	server := startMinIOInRegion(t, "eu-west-3")
	server.URL = strings.Replace(server.URL, "eu-west-3", "us-west-2", 1)
	store := clustertest.OpenStore(t, server.StoreInfo)
	_, getErr := store.Get(t.Context(), "ready")
	_, headErr := store.Head(t.Context(), "ready")
	for _, err := range []error{getErr, headErr, objectstore.CheckRequirements(t.Context(), store)} {
		assert.ErrorContains(t, err, "set region=eu-west-3")
	}
}
