package service

import (
	"bytes"
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/tools/workload"
)

// The values of Service.Transport and Service.Entry. The first of each is the default.
const (
	TransportHTTP      = "http"
	TransportWebSocket = "websocket"
	EntryOwner         = "owner"
	EntryRandom        = "random"
	// EntryOther is a random node other than the owner, which is what a load balancer selects in a large cluster.
	EntryOther = "other"
)

// Client is one application's connection to a tenant. It is not safe for concurrent use.
type Client struct {
	service *Service
	tenant  string
	commitBuffers
	// A Client has either pool and baton, or stream.
	pool   *connectionPool
	baton  string
	stream *socketStream
}

// NewClient returns a Client that uses the Transport and Entry of s.
func (s *Service) NewClient(ctx context.Context, tenant string) (_ *Client, err error) {
	client, entry := &Client{service: s, tenant: tenant}, s.selectEntry(tenant)
	if s.Transport == TransportWebSocket {
		client.stream, err = s.openSocketStream(ctx, entry, tenant)
	} else {
		client.pool = &connectionPool{address: entry.pool.address}
	}
	return client, err
}

func (s *Service) selectEntry(tenant string) *Node {
	owner := s.FindOwner(tenant)
	for s.Entry == EntryRandom || (s.Entry == EntryOther && len(s.Nodes) > 1) {
		if entry := s.ChooseNode(); entry != owner || s.Entry == EntryRandom {
			return entry
		}
	}
	return owner
}

// Close ends the client's use of its connection.
func (c *Client) Close() {
	if c.stream != nil {
		c.stream.release()
	} else {
		c.pool.closeIdleConnections()
	}
}

// CommitBatch runs statements as one transaction in one request, and returns its txid.
func (c *Client) CommitBatch(ctx context.Context, statements []workload.Statement) (uint64, error) {
	return c.sendRequest(ctx, true, func(body []byte) []byte { return appendBatch(body, statements) })
}

// CommitInteractively is CommitBatch with a request for BEGIN, for each statement and for COMMIT, as an ORM sends them.
func (c *Client) CommitInteractively(ctx context.Context, statements []workload.Statement) (uint64, error) {
	for _, statement := range append([]workload.Statement{{SQL: "BEGIN IMMEDIATE"}}, statements...) {
		if _, err := c.executeStatement(ctx, statement, false); err != nil {
			return 0, err
		}
	}
	return c.executeStatement(ctx, workload.Statement{SQL: "COMMIT"}, true)
}

// RunQuery runs query outside a transaction, and discards its rows.
func (c *Client) RunQuery(ctx context.Context, query workload.Statement) error {
	_, err := c.executeStatement(ctx, query, true)
	return err
}

func (c *Client) executeStatement(ctx context.Context, statement workload.Statement, isLast bool) (uint64, error) {
	return c.sendRequest(ctx, isLast, func(body []byte) []byte {
		return append(appendStatement(append(body, `{"type":"execute","stmt":`...), statement), '}')
	})
}

// sendRequest returns the last txid in the response. Over HTTP, isLast closes the stream.
func (c *Client) sendRequest(ctx context.Context, isLast bool, appendRequest func([]byte) []byte) (uint64, error) {
	if c.stream != nil {
		return c.stream.sendRequest(ctx, appendRequest)
	}
	c.body = append(c.body[:0], '{')
	if c.baton != "" {
		c.body = fmt.Appendf(c.body, `"baton":%q,`, c.baton)
	}
	if c.body = appendRequest(append(c.body, `"requests":[`...)); isLast {
		c.body = append(c.body, `,{"type":"close"}`...)
	}
	c.body, c.baton = append(c.body, "]}"...), ""
	if err := c.service.postPipeline(ctx, c.pool, c.tenant, &c.commitBuffers); err != nil {
		return 0, err
	}
	_, rest, _ := bytes.Cut(c.response.Bytes(), []byte(`"baton":"`))
	baton, _, _ := bytes.Cut(rest, []byte(`"`))
	c.baton = string(baton)
	return parseCommitResponse(c.response.Bytes())
}
