package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/client"
)

const certificateCheckInterval = time.Second

// certificates gives new connections the last valid content of tls_cert_file, tls_key_file and tls_ca_file.
// It is the http.RoundTripper of calls to other nodes.
type certificates struct {
	settings config.Config
	dial     peer.DialFunc
	current  atomic.Pointer[loadedCertificates]
	// contents has the files of the last attempt to load them.
	contents [][]byte
}

type loadedCertificates struct {
	// server is nil if the node serves plaintext.
	server, peer  *tls.Config
	peerTransport *http.Transport
}

func loadCertificates(settings config.Config, dial peer.DialFunc) (*certificates, error) {
	c := &certificates{settings: settings, dial: dial}
	c.contents = c.settings.ReadTLSFiles()
	return c, c.load()
}

func (c *certificates) load() error {
	serverTLS, serverErr := c.settings.LoadServerTLS()
	peerTLS, peerErr := c.settings.LoadPeerTLS()
	if err := errors.Join(serverErr, peerErr); err != nil {
		return err
	}
	// A node may start with such a certificate, for example behind a proxy that terminates TLS.
	if previous := c.current.Load(); previous != nil && serverTLS != nil {
		if err := c.checkLeaf(serverTLS); err != nil && c.checkLeaf(previous.server) == nil {
			return fmt.Errorf("tls_cert_file: %w", err)
		}
	}
	next := &loadedCertificates{serverTLS, peerTLS, client.NewTransportWithDialer(peerTLS, c.dial)}
	if previous := c.current.Swap(next); previous != nil {
		previous.peerTransport.CloseIdleConnections()
	}
	return nil
}

// checkLeaf fails if the certificate of server has expired, or does not cover the host of advertise_url.
func (c *certificates) checkLeaf(server *tls.Config) error {
	leaf := server.Certificates[0].Leaf
	if time.Now().After(leaf.NotAfter) {
		return fmt.Errorf("the certificate expired at %s", leaf.NotAfter.Format(time.RFC3339))
	}
	advertised, err := url.Parse(c.settings.AdvertiseURL)
	if err != nil {
		return err
	}
	return leaf.VerifyHostname(advertised.Hostname())
}

// watchFiles loads changed files until ctx ends. It compares contents, since a mounted secret changes through a symbolic link.
func (c *certificates) watchFiles(ctx context.Context) {
	for len(c.contents) > 0 && contextutil.Sleep(ctx, certificateCheckInterval) {
		contents := c.settings.ReadTLSFiles()
		if slices.EqualFunc(contents, c.contents, bytes.Equal) {
			continue
		}
		c.contents = contents
		if err := c.load(); err != nil {
			slog.Error("the changed TLS files are invalid, so the previous certificates stay in use", "error", err)
		} else {
			slog.Info("reloaded the TLS files")
		}
	}
}

func (c *certificates) wrapListener(listener net.Listener) net.Listener {
	if c.current.Load().server == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{
		MinVersion:         tls.VersionTLS12,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.current.Load().server, nil },
	})
}

func (c *certificates) getPeerTLS() *tls.Config { return c.current.Load().peer }

func (c *certificates) RoundTrip(request *http.Request) (*http.Response, error) {
	return c.current.Load().peerTransport.RoundTrip(request)
}

func (c *certificates) CloseIdleConnections() { c.current.Load().peerTransport.CloseIdleConnections() }
