package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// requestTimeout exceeds the longest pause, so that a resumed node's replies are seen.
const requestTimeout = 15 * time.Second

// databaseFile is a request body that is not JSON.
type databaseFile []byte

// sendRequest makes one attempt. The error is a *history.Error if the node sent one.
func (d *Driver) sendRequest(ctx context.Context, node devcluster.NodeInfo, method, path string, body any) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := newRequest(ctx, method, node.URL+path, body)
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+d.Cluster.AdminToken)
	if preference, isSet := ctx.Value(preferenceKey{}).(string); isSet {
		request.Header.Set("Prefer", preference)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = decodeError(response.Status, content)
	}
	return content, response.Header, err
}

func newRequest(ctx context.Context, method, url string, body any) (request *http.Request, err error) {
	content, isFile := body.(databaseFile)
	contentType := "application/json"
	if isFile {
		contentType = "application/vnd.sqlite3"
	} else if body != nil {
		if content, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	if request, err = http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content)); err == nil {
		request.Header.Set("Content-Type", contentType)
	}
	return request, err
}

func decodeError(status string, content []byte) error {
	decoded := new(history.Error)
	if json.Unmarshal(content, decoded) != nil || decoded.Code == "" {
		return fmt.Errorf("%s: %.2000s", status, content)
	}
	return decoded
}

// callJSON sends a request to a random node and decodes the response into each of results.
func (d *Driver) callJSON(ctx context.Context, event *history.Event, method, path string, body any, results ...any) error {
	node := d.drawNode(ctx)
	event.Node = node.ID
	content, _, err := d.sendRequest(ctx, node, method, path, body)
	for _, result := range results {
		if err == nil {
			err = json.Unmarshal(content, result)
		}
	}
	return err
}

// recordCall runs call, which fills the event's reply, and records the event.
func (d *Driver) recordCall(t *tenant, event history.Event, call func(*history.Event) error) *history.Event {
	event.Tenant, event.Start = t.name, d.Recorder.ReadClock()
	event.Outcome, event.Error = classifyError(call(&event))
	d.Recorder.Record(&event)
	t.observeEvent(&event)
	return &event
}

// classifyError takes every error code but two as a promise that the request had no effect.
func classifyError(err error) (history.Outcome, *history.Error) {
	if err == nil {
		return history.Acknowledged, nil
	}
	if coded, ok := errors.AsType[*history.Error](err); ok {
		if coded.Code == history.CodeOutcomeUnknown || coded.Code == history.CodeInternal {
			return history.Unknown, coded
		}
		return history.Refused, coded
	}
	transportErr := &history.Error{Code: history.CodeTransport, Message: err.Error()}
	if networkErr, ok := errors.AsType[*net.OpError](err); ok && networkErr.Op == "dial" {
		return history.Refused, transportErr
	}
	return history.Unknown, transportErr
}
