package api

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// Only the node that issued a baton knows whether a write with it is a repetition. After a move
// the new owner asks that node, and across a clean restart the node keeps its unused batons in a file.

const (
	redeemBatonMethod  peer.Method[hrana.BatonID, hrana.BatonStatus] = "redeem-baton"
	redeemBatonTimeout                                               = 2 * time.Second
	// unusedBatonsFileName holds concatenated ids. They are random, so damage only makes some unknown.
	unusedBatonsFileName = "unused-batons"
	// batonSeparator has the length of an id. It follows the batons with hrana.BatonUnusedLatest, and precedes the others.
	batonSeparator = "end of the latest batons"
)

func (h *Handler) redeemBatonAtIssuer(ctx context.Context, issuer string, id hrana.BatonID) hrana.BatonStatus {
	ctx, cancel := context.WithTimeout(ctx, redeemBatonTimeout)
	defer cancel()
	node, err := h.findNode(ctx, issuer)
	if err != nil {
		return hrana.BatonUnknown
	}
	status, err := cluster.CallOnce(ctx, h.forwarder, getAddress(node), redeemBatonMethod, id)
	if err != nil {
		return hrana.BatonUnknown
	}
	return status
}

func (h *Handler) redeemBatonForPeer(_ context.Context, id hrana.BatonID) (hrana.BatonStatus, error) {
	status := h.sqlServer.RedeemBaton(id)
	if status == hrana.BatonUnusedLatest && !h.options.Membership.FormatGate.Allows(formatgate.SafeguardFormat) {
		return hrana.BatonUnused, nil // An earlier release would refuse the write.
	}
	return status, nil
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
		if string(id) == batonSeparator {
			status = hrana.BatonUnused
		} else if len(id) == len(hrana.BatonID{}) {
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
	separator := []hrana.BatonID{hrana.BatonID([]byte(batonSeparator))}
	for _, id := range slices.Concat(unused[hrana.BatonUnusedLatest], separator, unused[hrana.BatonUnused]) {
		content = append(content, id[:]...)
	}
	if err := vfs.WriteFile(files, filepath.Join(dataDirectory, unusedBatonsFileName), content); err != nil {
		slog.Warn("saving the unused batons failed", "error", err)
	}
}
