package client

import (
	"context"
	"net/http"
	"net/url"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Statement is one SQL statement with positional arguments.
type Statement struct {
	SQL       string `json:"sql"`
	Arguments Values `json:"args,omitempty"`
}

// Column describes one column of a Result.
type Column struct {
	Name string `json:"name"`
}

// Result is the outcome of a Statement. Txid is that of its commit, or else of the state it read.
type Result struct {
	Columns          []Column   `json:"cols"`
	Rows             []Values   `json:"rows"`
	AffectedRowCount int64      `json:"affected_row_count"`
	Txid             chain.Txid `json:"replication_index,string"`
}

type pipelineRequest struct {
	Baton    string          `json:"baton,omitempty"`
	Requests []streamRequest `json:"requests"`
}

type streamRequest struct {
	Type  string `json:"type"`
	Batch *batch `json:"batch,omitempty"`
}

type batch struct {
	Steps []batchStep `json:"steps"`
}

type batchStep struct {
	Condition batchCondition `json:"condition,omitzero"`
	Statement Statement      `json:"stmt"`
}

type batchCondition struct {
	Type string `json:"type"`
	Step int    `json:"step"`
}

type pipelineResponse struct {
	Baton   string `json:"baton"`
	Results []struct {
		Error    *failure.Error `json:"error"`
		Response struct {
			Result       batchResult `json:"result"`
			IsAutocommit bool        `json:"is_autocommit"`
		} `json:"response"`
	} `json:"results"`
}

type batchResult struct {
	Results []Result         `json:"step_results"`
	Errors  []*failure.Error `json:"step_errors"`
}

// ExecuteSQL runs one statement in its own transaction. The code of a SQL error
// is SQLite's, such as SQLITE_CONSTRAINT.
func (c *Client) ExecuteSQL(ctx context.Context, tenant, sql string, arguments ...any) (Result, error) {
	results, err := c.ExecuteBatch(ctx, tenant, []Statement{{SQL: sql, Arguments: arguments}})
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// ExecuteBatch runs statements in order on one connection, in one round trip. It stops at the first
// error and returns the results before it. A transaction that is left open is rolled back.
func (c *Client) ExecuteBatch(ctx context.Context, tenant string, statements []Statement) ([]Result, error) {
	if err := validateStatements(statements); err != nil {
		return nil, err
	}
	response, err := c.sendPipeline(ctx, tenant, "", newBatchRequest(statements), streamRequest{Type: "close"})
	if err != nil {
		return nil, err
	}
	return response.Results[0].Response.Result.getResults(len(statements))
}

func newBatchRequest(statements []Statement) streamRequest {
	steps := make([]batchStep, len(statements))
	for index, statement := range statements {
		steps[index].Statement = statement
		if index > 0 {
			steps[index].Condition = batchCondition{Type: "ok", Step: index - 1}
		}
	}
	return streamRequest{Type: "batch", Batch: &batch{steps}}
}

// sendPipeline fails if the pipeline or its first request does.
func (c *Client) sendPipeline(ctx context.Context, tenant, baton string, requests ...streamRequest) (pipelineResponse, error) {
	path := "/db/" + url.PathEscape(tenant) + "/v3/pipeline"
	response, err := Call[pipelineResponse](ctx, c, http.MethodPost, path, pipelineRequest{Baton: baton, Requests: requests})
	switch {
	case err != nil:
		return response, err
	case len(response.Results) != len(requests):
		return response, failure.Errorf(failure.OutcomeUnknown, "the pipeline response has %d results, expected %d", len(response.Results), len(requests))
	case response.Results[0].Error != nil:
		return response, response.Results[0].Error
	}
	return response, nil
}

func (b batchResult) getResults(stepCount int) ([]Result, error) {
	if len(b.Results) != stepCount || len(b.Errors) != stepCount {
		return nil, failure.Errorf(failure.OutcomeUnknown, "the batch response has %d results, expected %d", len(b.Results), stepCount)
	}
	for index, stepError := range b.Errors {
		if stepError != nil {
			return b.Results[:index], stepError
		}
	}
	return b.Results, nil
}
