package driver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

type jsonObject = map[string]any

type statementResult struct {
	Rows [][2]struct {
		Value int64 `json:"value,string"`
	} `json:"rows"`
	Txid int64 `json:"replication_index,string"`
}

type pipelineResponse struct {
	Results []struct {
		Error    *history.Error `json:"error"`
		Response struct {
			Result batchResult `json:"result"`
		} `json:"response"`
	} `json:"results"`
}

type batchResult struct {
	Results []*statementResult `json:"step_results"`
	Errors  []*history.Error   `json:"step_errors"`
}

func (d *Driver) sendWrite(ctx context.Context, t *tenant) *history.Event {
	operationID := d.newOperationID()
	statements := slices.Concat([]string{"BEGIN IMMEDIATE"}, model.BuildWrite(operationID, "bilberry_txid() + 1"), []string{model.LedgerQuery, "COMMIT"})
	return d.sendBatch(ctx, t, history.Event{Kind: history.KindWrite, OperationID: operationID}, statements...)
}

func (d *Driver) sendRead(ctx context.Context, t *tenant) *history.Event {
	return d.sendBatch(ctx, t, history.Event{Kind: history.KindRead}, model.LedgerQuery)
}

func (d *Driver) sendPastRead(ctx context.Context, t *tenant, point history.Point) *history.Event {
	if point == (history.Point{}) {
		return d.sendRead(ctx, t)
	}
	return d.sendBatch(ctx, t, history.Event{Kind: history.KindPastRead, Point: point}, model.LedgerQuery)
}

func (d *Driver) sendVacuum(ctx context.Context, t *tenant) *history.Event {
	return d.sendBatch(ctx, t, history.Event{Kind: history.KindVacuum}, "VACUUM")
}

// sendBatch runs statements until one fails. The reply has the txid of the last one.
func (d *Driver) sendBatch(ctx context.Context, t *tenant, event history.Event, statements ...string) *history.Event {
	steps := make([]jsonObject, len(statements))
	for index, statement := range statements {
		steps[index] = jsonObject{"stmt": jsonObject{"sql": statement}}
		if index > 0 {
			steps[index]["condition"] = jsonObject{"type": "ok", "step": index - 1}
		}
	}
	body := jsonObject{"requests": []jsonObject{{"type": "batch", "batch": jsonObject{"steps": steps}}, {"type": "close"}}}
	database := t.name
	for parameter, values := range encodePoint(event.Point) {
		if database += "@"; parameter == "mark" {
			database += "mark:"
		}
		database += values[0]
	}
	path := "/db/" + database + "/v3/pipeline"
	return d.recordCall(t, event, func(event *history.Event) error {
		var response pipelineResponse
		switch err := d.callJSON(ctx, event, http.MethodPost, path, body, &response); {
		case err != nil:
			return err
		case len(response.Results) == 0:
			return errors.New("the pipeline response has no result")
		case response.Results[0].Error != nil:
			return response.Results[0].Error
		}
		return response.Results[0].Response.Result.fillReply(&event.Reply, len(steps))
	})
}

func (b batchResult) fillReply(reply *history.Reply, stepCount int) error {
	for _, stepErr := range b.Errors {
		if stepErr != nil {
			return stepErr
		}
	}
	if len(b.Results) != stepCount || slices.Contains(b.Results, nil) {
		return fmt.Errorf("the batch has no error, but lacks the result of one of its %d steps", stepCount)
	}
	for _, result := range b.Results {
		reply.Txid = result.Txid
		for _, row := range result.Rows {
			reply.Ledger = append(reply.Ledger, history.LedgerRow{Txid: row[0].Value, OperationID: row[1].Value})
		}
	}
	return nil
}
