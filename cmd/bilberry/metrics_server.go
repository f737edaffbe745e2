package main

import (
	"context"
	"net"
	"net/http"
	"time"
)

// serveMetrics serves the address of --listen. handler shows no tenant names, so it needs no token.
func serveMetrics(ctx context.Context, address string, handler http.Handler) (*http.Server, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, newUsageError("--listen: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return server, nil
}
