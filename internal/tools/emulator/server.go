// Package emulator is an S3-compatible server for development, tests and benchmarks.
// It stores objects on disk, validates signatures, checksums and conditions, reproduces
// S3's latency and limits, and injects faults. Every bucket name exists implicitly.
package emulator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// Options configures a Server.
type Options struct {
	Directory string
	// Listen is the TCP address. The default is a free loopback port.
	Listen string
	// Profile is ProfileS3, the default, or ProfileNone.
	Profile string
	// Credentials are the only accepted ones. If zero, no request is authenticated,
	// and Listen must be a loopback address.
	Credentials Credentials
	// PartitionDepth is the number of leading key elements that share ProfileS3's
	// request limits. Zero, as in a fully partitioned bucket, uses all but the last.
	PartitionDepth int
	// ShardCount is the number of emulators that share those limits. Zero means one.
	ShardCount int
	// Sync makes objects survive power loss. It is off by default because the fsyncs
	// compete with those of nodes on the same disk; turn it on when a test cuts the
	// power of the emulator's machine. See journal/emulator-storage.md.
	Sync bool
}

// normalize sets the default profile and validates o.
func (o *Options) normalize() error {
	o.Profile = cmp.Or(o.Profile, ProfileS3)
	if err := cmp.Or(ValidateProfile(o.Profile), o.Credentials.validate()); err != nil {
		return failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	return nil
}

// Server is an emulator that listens on a TCP port and stores objects on disk.
type Server struct {
	*service
	listener   net.Listener
	httpServer *http.Server
	control    http.Handler
}

// Start opens options.Directory and serves it until Close.
func Start(options Options) (*Server, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	listener, err := openListener(options)
	if err != nil {
		return nil, err
	}
	objects, err := diskstore.Open(options.Directory, diskstore.Options{Sync: options.Sync, ClassifyName: ClassifyKey})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	server := &Server{service: newService(options, diskBackend{objects}, rand.Uint64()), listener: listener}
	server.control = server.newControlHandler()
	server.httpServer = &http.Server{
		Handler:           http.HandlerFunc(server.routeRequest),
		ReadHeaderTimeout: time.Minute,
		BaseContext:       func(net.Listener) context.Context { return server.lifetime },
	}
	go func() {
		if err := server.httpServer.Serve(listener); server.lifetime.Err() == nil {
			slog.Error("the emulator stopped accepting connections", "error", err)
		}
	}()
	return server, nil
}

func openListener(options Options) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", cmp.Or(options.Listen, "127.0.0.1:0"))
	if err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "listen address %q is invalid: %w", options.Listen, err)
	}
	if options.Credentials == (Credentials{}) && !address.IP.IsLoopback() {
		return nil, failure.Errorf(failure.InvalidRequest, "listen address %s is not loopback, so the emulator needs credentials", options.Listen)
	}
	return net.Listen("tcp", address.String())
}

// Endpoint returns the server's base URL.
func (s *Server) Endpoint() string { return "http://" + s.listener.Addr().String() }

// Close aborts all requests and delayed writes, and releases the port and the directory.
func (s *Server) Close() error {
	s.stop()
	err := s.httpServer.Close()
	s.listener.Close() // Serve may not have registered the listener yet.
	return errors.Join(err, s.service.Close())
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	var err error
	isOpen := s.runUnlessClosed(func() {
		if strings.HasPrefix(request.URL.Path, controlPrefix) {
			s.control.ServeHTTP(writer, request)
		} else {
			err = s.serveS3(writer, request)
		}
	})
	if !isOpen || err != nil {
		panic(http.ErrAbortHandler)
	}
}

// FormatStoreURL returns the URL of a store that is sharded over the emulators at endpoints.
func FormatStoreURL(bucketAndPrefix string, endpoints ...string) string {
	return "s3://" + bucketAndPrefix + "?endpoint=" + strings.Join(endpoints, "&endpoint=")
}
