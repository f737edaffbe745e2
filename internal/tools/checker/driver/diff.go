package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

type diffPage struct {
	SchemaChanges []struct {
		Name          string
		Before, After *string
	} `json:"schema_changes"`
	Changes []struct {
		Table, Operation   string
		Key, Before, After map[string]any
	}
	NextCursor string `json:"next_cursor"`
}

// UnmarshalJSON keeps integers exact.
func (p *diffPage) UnmarshalJSON(data []byte) error {
	type fields diffPage
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode((*fields)(p))
}

func (p *diffPage) listChanges() (changes []model.RowChange) {
	hashDefinition := func(sql *string) string {
		if sql == nil {
			return ""
		}
		return model.HashRow(map[string]any{"sql": *sql})
	}
	for _, change := range p.SchemaChanges {
		key := model.RowKey{Table: model.SchemaTable, Key: change.Name}
		changes = append(changes, model.RowChange{RowKey: key, BeforeHash: hashDefinition(change.Before), AfterHash: hashDefinition(change.After)})
	}
	for _, change := range p.Changes {
		key := model.RowKey{Table: change.Table}
		for _, value := range change.Key {
			key.Key += fmt.Sprint(value)
		}
		if (change.Before == nil) != (change.Operation == "insert") || (change.After == nil) != (change.Operation == "delete") {
			key.Key += " with operation " + change.Operation // matches no expected change
		}
		changes = append(changes, model.RowChange{RowKey: key, BeforeHash: model.HashRow(change.Before), AfterHash: model.HashRow(change.After)})
	}
	return changes
}

// readDiff compares two published txids, near or distant and in either order. Each page goes to a random node.
func (d *Driver) readDiff(ctx context.Context, t *tenant) *history.Event {
	random := d.newRandom()
	from, to := *t.drawPublishedPoint(random).Txid, t.drawPublishedPoint(random)
	if random.IntN(2) == 0 {
		from = max(t.baseTxid, *to.Txid-1-random.Int64N(5))
	}
	path := fmt.Sprintf("%s/diff?from_txid=%d&to_txid=%d&limit=%d", t.getPath(), from, *to.Txid, drawElement(random, []int{20, 1000}))
	return d.recordCall(t, history.Event{Kind: history.KindDiff, FromTxid: from, Point: to}, func(event *history.Event) error {
		var changes []model.RowChange
		for cursor := ""; ; {
			var page diffPage
			if err := d.callJSON(ctx, event, http.MethodGet, path+"&cursor="+cursor, nil, &page); err != nil {
				return err
			}
			if changes, cursor = append(changes, page.listChanges()...), page.NextCursor; cursor == "" {
				event.Reply.Diff = model.SummarizeChanges(changes)
				return nil
			}
		}
	})
}
