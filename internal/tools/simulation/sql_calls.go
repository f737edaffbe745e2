package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/ledger"
)

// createToken stores a token of the tenant that has name. SQL with it reaches that tenant or none.
func (c caller) createToken(name string) *history.Call {
	call := &history.Call{Kind: history.Token, Name: name}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		token, err := node.CreateToken(ctx, name, adminapi.TokenRequest{Access: adminapi.AccessReadWrite})
		if err != nil {
			return err
		}
		var claims struct {
			jwt.RegisteredClaims
			Tenant chain.TenantID `json:"tenant"`
		}
		if _, _, err = jwt.NewParser().ParseUnverified(token.Token, &claims); err == nil {
			call.Tenant = claims.Tenant
			c.tokens.Store(claims.Tenant, token.Token)
		}
		return err
	})
}

// callSQL records call around send. It returns the call for a token instead if that fails or is for another tenant.
func (c caller) callSQL(
	call *history.Call, send func(context.Context, *client.Client) (client.Result, chain.Txid, error),
) *history.Call {
	token, found := c.tokens.Load(call.Tenant)
	if !found {
		tokenCall := c.createToken(call.Name)
		if token, found = c.tokens.Load(call.Tenant); !found {
			return tokenCall
		}
	}
	ctx, cancel := context.WithTimeout(c.lifetime, c.timeout)
	defer cancel()
	call.Node = c.machine.ID
	c.recorder.beginCall(call)
	result, txid, err := send(ctx, c.cluster.NewClient(c.machine, token.(string)))
	if err == nil {
		call.State = newQueriedState(result, txid)
	}
	c.recorder.endCall(call, err)
	if err == nil {
		c.checkDurability(call)
		c.countSparseAccess(call)
	}
	return call
}

func (c caller) writeEntry(name string, id chain.TenantID, isBulk bool) *history.Call {
	call := &history.Call{Kind: history.Write, Name: name, Tenant: id}
	return c.callSQL(call, func(ctx context.Context, node *client.Client) (client.Result, chain.Txid, error) {
		statements := ledger.Entry{ID: call.ID, IsBulk: isBulk}.ListStatements()
		results, err := node.ExecuteBatch(ctx, name, statements)
		commitIndex := len(statements) - 1
		if err == nil {
			return results[commitIndex-1], results[commitIndex].Txid, nil
		}
		if results != nil && len(results) < commitIndex {
			err = fmt.Errorf("%w: %w", errNotCommitted, err)
		}
		return client.Result{}, 0, err
	})
}

func (c caller) readLedger(name string, id chain.TenantID) *history.Call {
	call := &history.Call{Kind: history.Read, Name: name, Tenant: id}
	return c.callSQL(call, func(ctx context.Context, node *client.Client) (client.Result, chain.Txid, error) {
		result, err := c.queryContent(ctx, node, call, name)
		return result, result.Txid, err
	})
}

// readPast reads point, or the present time if point is zero.
func (c caller) readPast(name string, point chain.Point) *history.Call {
	if point == (chain.Point{}) {
		point = chain.AtTime(chain.TimeOf(c.clock.Now()))
	}
	call := &history.Call{Kind: history.PastRead, Name: name, Point: point}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		result, err := c.queryContent(ctx, node, call, client.FormatDatabaseName(name, point))
		if err == nil {
			call.State = newQueriedState(result, result.Txid)
		}
		return err
	})
}

// queryContent reads every row of database, and checks them against its ledger.
func (c caller) queryContent(
	ctx context.Context, node *client.Client, call *history.Call, database string,
) (client.Result, error) {
	result, err := node.ExecuteSQL(ctx, database, ledger.ContentQuery)
	if refusal, ok := errors.AsType[*failure.Error](err); ok && strings.Contains(refusal.Message, "no such table") {
		result, err = node.ExecuteSQL(ctx, database,
			"SELECT '' FROM (SELECT count(*) AS tables FROM sqlite_schema) WHERE tables = 0")
		if err == nil && len(result.Rows) == 0 {
			err = refusal // A write came between the two queries.
		}
	}
	if err != nil {
		return result, err
	}
	if err := ledger.CheckContent(result); err != nil {
		c.recorder.reportViolation("wrong_content", "%s: %v", call.DescribeRequest(), err)
	}
	return result, nil
}

// newQueriedState takes a result whose first value is a ledger.
func newQueriedState(result client.Result, txid chain.Txid) *history.State {
	text, _ := result.Rows[0][0].(string)
	return &history.State{Txid: txid, Ledger: new(ledger.Ledger(text))}
}
