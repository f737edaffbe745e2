package localcopy

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// maxPageRequestBytes is twice the largest range that a page store fetches.
	maxPageRequestBytes = 16 << 20
	// pageServerConcurrency bounds the memory of the responses.
	pageServerConcurrency = 4
	// servedStateTimeout is how long a state stays open after its last PageRequest.
	servedStateTimeout = 30 * time.Second
)

// PageRequest asks another node for consecutive pages of a position that the store has lost.
type PageRequest struct {
	Tenant    chain.TenantID
	Position  chain.Position
	FirstPage uint32
	SizeBytes int
}

// PageResponse has the pages of a PageRequest, and the sum of their hashes.
type PageResponse struct {
	Pages    []byte
	PageSize int
	Sum      chain.Checksum
}

// peerSource reads pages from the copy on node.
type peerSource struct {
	options  *Options
	node     string
	request  PageRequest
	pageSize int
}

// NewPeerSource returns the pages of position as the standby or the retired files on node provide them.
func (c *Copy) NewPeerSource(node string, position chain.Position, pageSize int) chain.PageSource {
	return peerSource{c.options, node, PageRequest{Tenant: c.id, Position: position}, pageSize}
}

func (s peerSource) Position() chain.Position { return s.request.Position }

func (s peerSource) PageSize() int { return s.pageSize }

func (s peerSource) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	s.request.FirstPage, s.request.SizeBytes = firstPage, len(buffer)
	response, err := s.options.RequestPages(ctx, s.node, s.request)
	if err != nil {
		return err
	}
	isWhole := len(response.Pages) == len(buffer) && chain.IsValidPageSize(response.PageSize)
	if !isWhole || chain.SumPages(firstPage, response.Pages, response.PageSize) != response.Sum {
		return fmt.Errorf("the %d bytes at page %d from node %s do not match their sum", len(buffer), firstPage, s.node)
	}
	copy(buffer, response.Pages)
	return nil
}

func (peerSource) Close() error { return nil }

// pageServer keeps the states open that other nodes are reading, since each may have cost a replay.
type pageServer struct {
	slots *semaphore.Weighted
	// states maps a PageRequest without its range to a *servedState.
	states sync.Map
}

type servedState struct {
	*lazySource
	requestCount atomic.Uint64
}

// ServePages answers request from the standby or the retired files.
func (c *Copy) ServePages(ctx context.Context, request PageRequest) (response PageResponse, err error) {
	if request.SizeBytes <= 0 || request.SizeBytes > maxPageRequestBytes {
		return response, failure.Errorf(failure.InvalidRequest, "a request for %d bytes of pages, expected 1 to %d",
			request.SizeBytes, maxPageRequestBytes)
	}
	if err := c.disk.server.slots.Acquire(ctx, 1); err != nil {
		return response, err
	}
	defer c.disk.server.slots.Release(1)
	pages := make([]byte, request.SizeBytes)
	source, err := c.readServedState(ctx, request, pages)
	if source != nil && err != nil {
		source, err = c.readServedState(ctx, request, pages) // Other files may have these pages.
	}
	if err != nil {
		return response, err
	}
	pageSize := source.(*localState).PageSize()
	return PageResponse{pages, pageSize, chain.SumPages(request.FirstPage, pages, pageSize)}, nil
}

// readServedState returns the state from which it read, if it found one. It closes a state that fails.
func (c *Copy) readServedState(ctx context.Context, request PageRequest, pages []byte) (pageSource, error) {
	served := c.acquireServedState(request.Position)
	source, err := served.obtainSource(ctx, func() (pageSource, error) {
		found, err := c.findLocalState(ctx, request.Position, c.openLatestReader, func(found localState) error {
			return found.ReadPages(ctx, request.FirstPage, pages)
		})
		return &found, err
	})
	if err != nil {
		return nil, err
	}
	if err = source.ReadPages(ctx, request.FirstPage, pages); err != nil && ctx.Err() == nil {
		served.discardSource(source)
	}
	return source, err
}

func (c *Copy) acquireServedState(position chain.Position) *servedState {
	states, key := &c.disk.server.states, PageRequest{Tenant: c.id, Position: position}
	stored, exists := states.LoadOrStore(key, &servedState{lazySource: newLazySource()})
	served := stored.(*servedState)
	served.requestCount.Add(1)
	if !exists {
		c.options.Tasks.Go(func(ctx context.Context) {
			for served.requestCount.Swap(0) > 0 && ctx.Err() == nil {
				contextutil.Sleep(ctx, servedStateTimeout)
			}
			states.Delete(key)
			_ = served.closeSource() // Nothing was written.
		})
	}
	return served
}
