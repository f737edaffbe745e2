package driver

import (
	"context"
	"fmt"
	"net/http"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const (
	maxListedTxidCount = 60
	commitPageSize     = 25
)

// searchCommits lists a short range, which often includes the newest commits.
func (d *Driver) searchCommits(ctx context.Context, t *tenant) *history.Event {
	random := d.newRandom()
	t.mutex.Lock()
	fromTxid := drawElement(random, []int64{random.Int64N(t.commitTxid + 1), max(0, t.commitTxid-maxListedTxidCount/2)})
	t.mutex.Unlock()
	return d.listCommits(ctx, t, history.CommitQuery{
		FromTxid: fromTxid, ToTxid: fromTxid + maxListedTxidCount,
		Table: drawElement(random, []string{"", "", "item"}), MinRows: drawElement(random, []int64{0, 0, 2, 6}),
	})
}

// listOwnCommits lists every commit that t has not inherited.
func (d *Driver) listOwnCommits(ctx context.Context, t *tenant) *history.Event {
	return d.listCommits(ctx, t, history.CommitQuery{FromTxid: t.baseTxid + 1, ToTxid: max(t.commitTxid, t.baseTxid+1)})
}

func (d *Driver) listCommits(ctx context.Context, t *tenant, query history.CommitQuery) *history.Event {
	path := fmt.Sprintf("%s/commits?from_txid=%d&to_txid=%d&min_rows=%d&limit=%d",
		t.getPath(), query.FromTxid, query.ToTxid, query.MinRows, max(commitPageSize, min((query.ToTxid-query.FromTxid)/3, 1000)))
	if query.Table != "" {
		path += "&table=" + query.Table
	}
	return d.recordCall(t, history.Event{Kind: history.KindCommits}, func(event *history.Event) error {
		whole := &history.CommitLog{Query: query}
		for cursor := ""; ; {
			var page struct {
				history.CommitLog
				NextCursor string `json:"next_cursor"`
			}
			if err := d.callJSON(ctx, event, http.MethodGet, path+cursor, nil, &page); err != nil {
				return err
			}
			whole.Commits, whole.Lost, whole.LatestTxid = append(whole.Commits, page.Commits...), append(whole.Lost, page.Lost...), page.LatestTxid
			if cursor = "&cursor=" + page.NextCursor; page.NextCursor == "" {
				event.Reply.CommitLog = whole
				return nil
			}
		}
	})
}
