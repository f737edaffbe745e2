package sqlapi

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// Only the node that issued a baton knows whether a write with it is a repetition. After a move
// the new owner asks that node, and across a clean restart the node keeps its unused batons in a file.

const (
	redeemBatonMethod  peer.Method[hrana.BatonID, hrana.BatonStatus] = "redeem-baton"
	queryPeriodMethod  peer.Method[hrana.PeriodQuery, bool]          = "query-period"
	redeemBatonTimeout                                               = 2 * time.Second
	// unusedBatonsFileName holds concatenated ids. They are random, so damage only makes some unknown.
	unusedBatonsFileName = "unused-batons"
	// batonSeparator has the length of an id. It follows the batons with hrana.BatonUnusedLatest, and precedes the others.
	batonSeparator = "end of the latest batons"
	// periodSeparator precedes hrana.SavedPeriods.
	periodSeparator = "end of the unused batons"
)

func (h *Handler) redeemBatonAtIssuer(ctx context.Context, issuer string, id hrana.BatonID) hrana.BatonStatus {
	ctx, cancel := context.WithTimeout(ctx, redeemBatonTimeout)
	defer cancel()
	node, err := h.gateway.FindNode(ctx, issuer)
	if err != nil {
		return hrana.BatonUnknown
	}
	status, err := cluster.CallOnce(ctx, h.gateway.Forwarder, gateway.GetAddress(node), redeemBatonMethod, id)
	if err != nil {
		return hrana.BatonUnknown
	}
	return status
}

func (h *Handler) redeemBatonForPeer(_ context.Context, id hrana.BatonID) (hrana.BatonStatus, error) {
	return h.sqlServer.RedeemBaton(id), nil
}

// queryFormerOwners asks every other node, because no record names the owner of an earlier txid.
func (h *Handler) queryFormerOwners(ctx context.Context, query hrana.PeriodQuery) bool {
	ctx, cancel := context.WithTimeout(ctx, redeemBatonTimeout)
	defer cancel()
	nodes, _ := h.gateway.Router.ListNodes(ctx) // A node that is not listed gives no proof.
	var calls sync.WaitGroup
	var isProven atomic.Bool
	for _, node := range nodes {
		if node.ID == h.gateway.Config.NodeID {
			continue
		}
		calls.Go(func() {
			if answer, err := cluster.CallAddress(ctx, h.gateway.Membership, gateway.GetAddress(node), queryPeriodMethod, query); err == nil && answer {
				isProven.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isProven.Load()
}

func (h *Handler) answerPeriodQuery(_ context.Context, query hrana.PeriodQuery) (bool, error) {
	return h.sqlServer.AnswerPeriodQuery(query), nil
}

// takeUnusedBatons returns the saved batons once their file is durably removed, so that no later process gets them too.
func takeUnusedBatons(files vfs.FS, dataDirectory string) hrana.UnusedBatons {
	path := filepath.Join(dataDirectory, unusedBatonsFileName)
	content, err := vfs.ReadFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, files.Remove(path), files.Sync(dataDirectory)); err != nil {
		slog.Warn("reading the unused batons failed", "error", err)
		return nil
	}
	unused, status := hrana.UnusedBatons{}, hrana.BatonUnusedLatest
	for id := range slices.Chunk(content, len(hrana.BatonID{})) {
		switch {
		case string(id) == batonSeparator:
			status = hrana.BatonUnused
		case string(id) == periodSeparator:
			status = hrana.SavedPeriods
		case len(id) == len(hrana.BatonID{}):
			unused[status] = append(unused[status], hrana.BatonID(id))
		}
	}
	return unused
}

func saveUnusedBatons(files vfs.FS, dataDirectory string, unused hrana.UnusedBatons) {
	if len(unused) == 0 {
		return
	}
	var content []byte
	for _, id := range slices.Concat(
		unused[hrana.BatonUnusedLatest], []hrana.BatonID{hrana.BatonID([]byte(batonSeparator))},
		unused[hrana.BatonUnused], []hrana.BatonID{hrana.BatonID([]byte(periodSeparator))}, unused[hrana.SavedPeriods],
	) {
		content = append(content, id[:]...)
	}
	if err := vfs.WriteFile(files, filepath.Join(dataDirectory, unusedBatonsFileName), content); err != nil {
		slog.Warn("saving the unused batons failed", "error", err)
	}
}
