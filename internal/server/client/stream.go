package client

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
)

// refusalCodes are those of a request that did not reach its stream.
var refusalCodes = []failure.Code{failure.RateLimited, failure.Unavailable, failure.TooLarge}

// Stream is a SQL connection that spans requests, for interactive transactions.
// It is not safe for concurrent use.
type Stream struct {
	client        *Client
	tenant        string
	baton         string
	inTransaction bool
	isLost        bool
}

// OpenStream returns a Stream. It makes no request.
func (c *Client) OpenStream(tenant string) *Stream { return &Stream{client: c, tenant: tenant} }

// ExecuteBatch is Client.ExecuteBatch, except that a transaction stays open.
func (s *Stream) ExecuteBatch(ctx context.Context, statements []Statement) ([]Result, error) {
	if err := validateStatements(statements); err != nil {
		return nil, err
	}
	response, err := s.client.sendPipeline(ctx, s.tenant, s.baton, newBatchRequest(statements), streamRequest{Type: "get_autocommit"})
	s.isLost = err != nil && (ctx.Err() != nil || !slices.Contains(refusalCodes, failure.CodeOf(err)))
	if err != nil {
		// The old baton stays, so that later statements fail instead of running outside the transaction.
		return nil, err
	}
	s.baton, s.inTransaction = response.Baton, !response.Results[1].Response.IsAutocommit
	return response.Results[0].Response.Result.getResults(len(statements))
}

// InTransaction reports whether the last response left a transaction open or failed.
func (s *Stream) InTransaction() bool { return s.inTransaction }

// IsLost reports whether the last request failed in a way that may have ended the connection.
func (s *Stream) IsLost() bool { return s.isLost }

// Close rolls back an open transaction. The next ExecuteBatch opens a new connection.
func (s *Stream) Close(ctx context.Context) (err error) {
	if s.baton != "" {
		_, err = s.client.sendPipeline(ctx, s.tenant, s.baton, streamRequest{Type: "close"})
	}
	s.baton, s.inTransaction, s.isLost = "", false, false
	return err
}
