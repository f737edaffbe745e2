package objectstore

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

const caFileCheckInterval = time.Second

// caFileClient trusts the last valid content of a PEM file. Requests trigger its checks, so it needs no closing.
type caFileClient struct {
	path    string
	current atomic.Pointer[awshttp.BuildableClient]

	// checkMutex guards the time of the last check, and the content that it read.
	checkMutex sync.Mutex
	checkTime  time.Time
	content    []byte
}

// trustCAFile replaces client if path is set. It does not modify client, so that
// the credential providers keep the system's certificates.
func trustCAFile(client aws.HTTPClient, path string) (aws.HTTPClient, error) {
	if path == "" {
		return client, nil
	}
	trusting := &caFileClient{path: path}
	return trusting, trusting.loadIfChanged()
}

// loadIfChanged reports invalid content only once.
func (c *caFileClient) loadIfChanged() error {
	content, err := os.ReadFile(c.path) //nolint:forbidigo // Configuration is not part of a node's disk.
	if c.checkTime = time.Now(); c.current.Load() != nil && bytes.Equal(content, c.content) {
		return nil
	}
	if c.content = content; err != nil {
		return fmt.Errorf("read the store's CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return fmt.Errorf("the store's CA file %s contains no PEM certificate", c.path)
	}
	c.current.Store(newHTTPClient().WithTransportOptions(func(transport *http.Transport) { transport.TLSClientConfig.RootCAs = roots }))
	return nil
}

func (c *caFileClient) Do(request *http.Request) (*http.Response, error) {
	if c.checkMutex.TryLock() {
		if time.Since(c.checkTime) >= caFileCheckInterval {
			if err := c.loadIfChanged(); err != nil {
				slog.Error("the store's changed CA file is invalid, so the previous certificates stay in use", "error", err)
			}
		}
		c.checkMutex.Unlock()
	}
	return c.current.Load().Do(request)
}
